# A fill that was cut short outdates a disk that has served since

Status: fixed.

## How it showed

`skein sim --storage --seed 704385`, at 6fd1ba18. `s0a` started before its volume was mounted, and only `s0b` saved that it was filling the empty folder. Then `s0a` got its volume, recovered with `s0c`
while `s0b` was down, and led the shard. Much later it restarted while `s0c` had an empty disk. `s0b` still had the record, so `s0a` gave up a disk that lacked nothing, and the shard waited for
`skein unsafe-recover`. No commit was lost. Seed 70462436 at eaf7099, one of a million, ends in the same wait.
So did a seed at 136570c6 with [a workload of many lifetimes](../dating.md#review): only `s0c` had saved the fill's fence, and was down while `s0a` recovered on its volume and `s0b` lost its disk.

## Cause

A peer's record of a fill is compared only with the fence with which the disk itself was filled. So it outlasts any number of recoveries on that disk.

## Fix

The record of a fill now has the [epoch](../epochs.md) of the process that began it, and a disk has that of the last process that has recovered on it. A fill outdates the disk only if its epoch is not the lower (`HardState::outdates`).

That rests on nothing new. Let P have recovered on the volume, and O be a process with a lower epoch that fills another disk.

- If O's rounds ended before its witnesses heard of P, then P's recovery met the record, and P gave up the volume and filled it again.
- Otherwise they never end, because the witnesses ignore O. Commits depend on that already: P might only be paused, and nothing would shut it out when it went on without O's writes.

So the volume counts just when a paused P would. [The earlier attempt](#attempts-that-failed) compared fences, on whose order no commit depended. Records are merged by the larger fence and the larger epoch, which can only outdate more disks.

An unsafe recovery may not shut out a twin, so it resets both numbers and excuses nothing. A log that an earlier release wrote has neither. It is read as never having recovered, and its records get the latest epochs that it knows.

A fill that the returning volume's recovery does hear of still outdates it, for that may have ended. So does one whose process had the higher epoch, which takes a clock that was set back.

## Test

In `testing/sim/tests/sim/outdated_disks.rs`, `a_disk_that_has_recovered_since_a_fill_was_cut_short_still_counts` and the two tests after it. The fix has three mutants.
`a_fill_that_only_one_peer_has_heard_of_loses_nothing` used to assert that the volume is given up, which was the bug. It now asserts that the write is served.

## Cost

About 30 bytes in each frame of the log, after the stamp, where earlier releases ignore them. No save is added.

## Attempts that failed

In 2231b6b0 a disk saved the fence of the last recovery that had ended on it, and only a record above that outdated it. Peers recorded a fill in a round of its own, once enough of them held its fence.
That ended the wait. But it made commits depend on each fill's fence being above that of every earlier recovery of its replica, on any disk. Two reviews each broke that, and lost a write, so it was taken back.

## Reviews of that attempt

The first review lost a write with [two disks that were old in turn](old-disks-in-turn-repeat-a-fence.md), and repaired that. Its 16,000 random schedules had no copies and no unsafe recovery, and lost nothing.

The second lost one with [a node that ran twice](twin-recovers-during-the-first-round.md), with no old disk and only true confirmations. That cause is fixed too, but a wait is a lesser bug than a third such loss. The tests of both losses pass with the present fix.
