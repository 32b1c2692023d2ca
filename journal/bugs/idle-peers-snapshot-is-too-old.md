# In an idle shard, a damaged store could wait long for its replacement

Status: open under light, steady writes. Otherwise fixed. A cluster test failed once, on a machine with three times as much work as cores, and the simulator then showed why.

## How it showed

A follower had a damaged range that was too large for a patch, and that nobody read. For two minutes it copied the leader's snapshot every 12 s, and used none. The shard served throughout.
That was in `repair::a_store_with_a_range_too_large_for_a_patch_is_replaced_although_nobody_reads_it`.

## Cause

A replica cannot use a snapshot that is older than its own checkpoint. An idle shard logs the time every 30 s, and each idle replica checkpoints every 60 s, by a timer of its own. If the peer's timer fires just before
such a block and the follower's just after it, the peer is ahead for only the seconds between the two. Copies come every 12 s, which divides 60, so they miss that window again and again.
In the simulator, with timers 6 s apart, 16 copies in three minutes were all in vain.

While a third replica is down, its peers keep their logs for it and stop their idle checkpoints. The peer then never gets ahead.

The first guess was that a repairing replica checkpoints eagerly. It does so only once it has a patch, and here it has none.

## Fix

A replica that has sent a snapshot makes a checkpoint as soon as its store has had no write for 10 s, even if it keeps its log for a peer. The next copy then fits, unless the follower's own idle checkpoint came
in between. That happens once a minute, so the third copy fits at the latest.

## Test

In `testing/sim/tests/sim/damage.rs`, with the mutants `IdleSnapshotStaysOld` and `KeptLogKeepsSnapshotOld`:

- `a_store_is_replaced_although_its_idle_checkpoints_each_come_a_block_after_those_of_its_peers`
- `a_store_is_replaced_although_its_idle_peers_keep_their_logs_for_a_dead_replica`

## Cost

At most one checkpoint of an idle store for each snapshot. It counts among the eight for which a log is kept for a replica that is down.

A shard that never goes 10 s without a write is as before: the follower [copies until the peer's checkpoint is ahead](large-damage-is-never-mended.md).

## Attempts that failed

A checkpoint after every snapshot, also under writes, was tried and undone. Its cluster test passed without it, since it did not stage the timers. And `a_running_replica_that_no_snapshot_fits_is_rebuilt_only_once_a_read_waits`
failed with it, for that test reaches the rebuild by way of busy peers that make no checkpoint.
