# A forced start gives slots back to a removed shard

Status: fixed. Found by a model testing the operator's tools. 0.2.0 has it too.

## How it showed

Of two shards, one is removed. The other loses its disks, and is started with `skein bootstrap --lost-shard`, or with `skein unsafe-recover` from a replica that missed the removal.
The slots that it had inherited then answer `REFUSED shard 1 is unreachable`.

No command gets them back. `skein status` says that all shards are available, `move` and `remove-shard` succeed and change nothing, and `rebalance` finds nothing to move.

## Cause

The commands took moves only from running nodes, and the roster came only by gossip. If no other shard remembered them, both went back to the founding ones.
The config said that the shard was `removed`, but the forced start did not use that. An added shard that had outlived all founding ones was not even on its own roster.

## Fix

The commands give the nodes a roster too, made from the config and from what any node knows. The leader serves no client until its log has it.
Slots whose last known owner has left go to the first active shard. Their epoch is only one above the known one, so any real move that turns up prevails.

An old log can also have transactions open with the removed shard, which held their keys for ever. An active shard's leader now abandons those. It can have none unless it has lost commits.

`skein status` warns if a slot has no living owner, as after folders were put back by hand.

## Test

`forced::a_forced_shard_keeps_the_slots_of_removed_ones_…` and `forced::an_added_shard_that_is_forced_…` run on real processes.
The simulator's `resizing::a_shard_that_has_lost_a_removal_…` catches `ForcedShardForgetsTheRoster` and `KeysWaitForRemovedShard`.

## Cost

After a change of its slots, a leader whose cluster has removed a shard looks through its open transactions at each sweep, until those from before the change have ended.

## Attempts that failed

None. Giving the slots to the forced shard was not built: two that are forced together must agree on one heir.
