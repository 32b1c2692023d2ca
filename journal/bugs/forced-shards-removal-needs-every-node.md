# A forced shard could not be removed while a node of another shard was down

Status: fixed from level 3. Found by a model testing the fixes to recovery.

## How it showed

`remove-shard` drained the shard and then failed, naming no node. It succeeded at once when the node was back.

## Cause

Only its own delegate could release a transaction that the forced shard had lost. It is what remained of [an earlier bug](forced-shard-cannot-be-removed.md).

## Fix

A shard whose leaving has committed confirms every transaction that it does not have open. It proposes no more that span shards, so even a deposed leader knows all that can be.

## Test

`histories::ids::a_forced_shard_is_removed_while_a_delegate_is_down` catches `LeavingShardNeedsEveryDelegate`.

## Cost

None.
