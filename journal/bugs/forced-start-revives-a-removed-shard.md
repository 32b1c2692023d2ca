# A forced start gives slots back to a removed shard

Status: open. Found by a model testing the operator's tools. 0.2.0 has it too.

## How it showed

Of two shards, one is removed. The other loses its disks, and is started with `skein bootstrap --lost-shard`, or with `skein unsafe-recover` from a replica that missed the removal.
The slots that it had inherited then answer `REFUSED shard 1 is unreachable`.

No command gets them back. `skein status` says that all shards are available, `move` and `remove-shard` succeed and change nothing, and `rebalance` finds nothing to move.

## Cause

This is from reading the code. `moves_known_beside` takes moves only from running nodes, and the roster comes only by gossip. If no other shard remembers them, both go back to the founding ones.
The config says that the shard is `removed`, but the forced start does not use that.

## Fix

None has been tried. The forced start could carry the roster too, and give its shard every slot whose known owner has been removed, at a higher epoch. `skein status` should fail if a slot has no living owner.

## Test

`testing/known-bugs/forced-start-revives-a-removed-shard.py`, which is expected to fail.
