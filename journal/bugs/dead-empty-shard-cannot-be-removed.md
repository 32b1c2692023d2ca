# An added shard whose servers are gone cannot be removed

Status: fixed from level 3. [The design](../roster.md) notes it, and a model reproduced it.

## How it showed

After `skein add-shard`, the three new nodes are killed. `skein remove-shard` fails although the shard never had a slot. Until it is back, flushes and further resizing wait for it.

## Cause

A change of the list of shards is a transaction of all active shards, and only the leader of a shard can propose that it leaves.

## Fix

`skein remove-shard` waits 5 s for a shard without slots, and then has the others **evict** it, by a transaction that leaves it out. It takes several shards, since `add-shard --count` can leave several dead.

- Each voter refuses if it knows of a slot that the shard has, or has a move to it under way. Whoever gave it a slot has that in its own log, so the dead shard's word is not needed.
- All shards that are left out leave at once. So every active shard still has every roster, and those form one sequence. The step names the version that it follows, because it can raise that by more than one.
- It takes the usual two steps. The second waits until no open transaction names the shard, but not for its confirmations.

A flush or a flip that is in doubt still needs the shard, since a client may have heard its vote. The command then says to start its nodes, if only on empty disks.

A node of a removed shard that starts later is turned away, and ends. One whose config lists no living shard cannot be told: the others would have to dial its address for ever, which may be another machine's by then. It never recovers, so it serves nothing.

## Test

`growing::shards_without_slots_are_removed_although_their_servers_are_gone` on real processes. In the simulator, `resizing::a_dead_shard_is_evicted_only_if_…` kills the shard at each step of a move and of a flush.
The mutants are `EvictedWithSlots` and `EvictionUndoesARival`.

## Cost

An evicted shard cannot hand over its change log. A feed or a backup that is still at a time when it had slots gets an error for a gap.

## Attempts that failed

None was built. Letting only the owners of slots vote would spare naming all dead shards. But a shard that had missed one such change could get all slots, and decide another of the same version alone.
