# A shard that was forced to start served slots that it had given away

Status: fixed.

## How it showed

[The entry on moves](../moving-slots.md) listed it as a limit, and a model staged it on real processes. A slot moved from shard 0 to shard 1. Shard 0 lost its disks, and was forced to start while it heard no other shard.
It answered for that slot from its own data, beside the true owner. Writes that it took there were deleted once it heard of the move.

## Cause

The forced log lacked the move. Only gossip brought it back, and the shard did not wait for that. Even a leader that had heard went on serving until its `Adopt` was delivered.

## Fix

Both commands collect the moves from the other shards, and refuse while most nodes of one are down. They give the list to each node, which saves it in a note before it takes the new origin.
A leader whose log still owns a slot from before such a move takes no client's request. That is checked on arrival, and no vote depends on it, so it needs no level.

Two shards must not wait for each other, so the others need not serve. Their nodes then report the moves in their logs too.

It first [counted nodes on empty disks too](forced-shard-overlooks-lost-disks.md).

## Test

`moves::a_forced_shard_that_hears_no_other_…` runs both commands on real processes. The simulator's `moves::a_shard_serves_nothing_before_it_has_adopted_a_required_move` catches `ForcedShardServesAtOnce`.
Two tests in `founding.rs` forced a shard while the other had never started. They now start it.

## Cost

A forced start waits for the other shards. A leader tests one more flag for each request.

## Attempts that failed

The first version took only the moves that nodes had applied. A shard that waits after a power cut has applied nothing past its checkpoint.

Closing the shard as a restore does would have changed votes, and leaders with and without the note could then disagree.
