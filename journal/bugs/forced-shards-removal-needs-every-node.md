# A forced shard cannot be removed while a node of another shard is down

Status: open. Found by a model testing the fixes to recovery.

## How it showed

`remove-shard` drained the shard and then failed, naming no node. It succeeded at once when the node was back.

## Cause

Only its own delegate can release a transaction that the forced shard has lost. It is what remains of [an earlier bug](forced-shard-cannot-be-removed.md).

## Fix

None yet.

## Test

`testing/known-bugs/forced-shards-removal-needs-every-node.py`, which is expected to fail.
