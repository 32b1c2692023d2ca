# An added shard whose servers are gone cannot be removed

Status: open. [The design](../roster.md) notes it, and a model reproduced it.

## How it showed

After `skein add-shard`, the three new nodes are killed. `skein remove-shard` fails although the shard never had a slot. Until it is back, flushes and further resizing wait for it.

## Cause

A change of the list of shards is a transaction of all active shards, and only the leader of a shard can propose that it leaves.

## Fix

None has been tried.

## Test

`testing/known-bugs/dead-empty-shard-cannot-be-removed.py`, which is expected to fail.
