# A fill that was cut short outdates a disk that has served since

Status: open.

## How it showed

`skein sim --storage --seed 704385`, at 6fd1ba18. `s0a` started before its volume was mounted, and only `s0b` saved that it was filling the empty folder. Then `s0a` got its volume, recovered with `s0c`
while `s0b` was down, and led the shard. Much later it restarted while `s0c` had an empty disk. `s0b` still had the record, so `s0a` gave up a disk that lacked nothing, and the shard waited for
`skein unsafe-recover`. No commit was lost. Seed 70462436 at eaf7099, one of a million, ends in the same wait.
So did a seed at 136570c6 with [a workload of many lifetimes](../dating.md#review): only `s0c` had saved the fill's fence, and was down while `s0a` recovered on its volume and `s0b` lost its disk.

## Cause

A peer's record of a fill is compared only with the fence with which the disk itself was filled. So it outlasts any number of recoveries on that disk.

## Fix

None. A disk that is given up keeps its log, and is filled again if enough peers are sound. Otherwise `skein unsafe-recover` goes on from that log.

## Test

`a_disk_that_has_recovered_since_a_fill_was_cut_short_still_counts`, in `testing/sim/tests/sim/outdated_disks.rs`, is expected to fail. About one storage seed in several thousand meets this wait, so a change to the protocol can [bring it into CI's seeds](../stricter-checks.md#a-storage-seed-that-meets-an-open-bug).

## Cost

None.

## Attempts that failed

In 2231b6b0 a disk saved the fence of the last recovery that had ended on it, and only a record above that outdated it. Peers recorded a fill in a round of its own, once enough of them held its fence.
That ended the wait. But it made commits depend on each fill's fence being above that of every earlier recovery of its replica, on any disk. Two reviews each broke that, and lost a write, so it was taken back.

## Review

The first review lost a write with [two disks that were old in turn](old-disks-in-turn-repeat-a-fence.md), and repaired that. Its 16,000 random schedules had no copies and no unsafe recovery, and lost nothing.

The second lost one with [a node that ran twice](twin-recovers-during-the-first-round.md), with no old disk and only true confirmations. That cause is fixed too, but a wait is a lesser bug than a third such loss.
The code is as it was before 2231b6b0, and so are the two tests that it had changed.
