# An unfinished unsafe recovery overlooked the disk that knew of a twin

Status: fixed.

## How it showed

In the simulator, after a reading of [the rule that a twin's fill shows in the answers](unsafe-recovery-then-twin-loses-write.md). There are five replicas at the default tolerance.

1. `c` is empty, its wall clock is ahead, and no peer hears it. An unsafe recovery leaves out `a`. `b`, `d` and `e` serve, and `a` rejoins with an empty disk.
2. `c` is started a second time. That process takes a lower epoch, fills its folder through `a`, `b` and `d`, and commits a write with the last two.
3. `b` and `d` are rolled back, which the tolerance allows.
4. The first process reaches `b`, `d` and `e`. None knows of the fill, and it still goes on without `a`. So it recovers, and the shard serves without the write.

The same happened with nobody left out, if `a` answered from a volume that it had before it was rebuilt, or from an empty disk that it had begun to fill.

## Cause

Three peers record a fill, and at most two are old, so one was thought to show it. But that one's disk need not be among those that answer.

## Fix

- The exception applies only while each peer answers from the last disk that it is known to have begun to fill. One that was left out must not have begun any.
- An empty disk takes over the records of fills when it raises its fence, and no longer only when it has the log. It then notes its own fill too.

Take the first fill since the command whose disk does not answer. Its witnesses do answer: from the same disk, from a later one that has taken over the record, or from an old copy. Not all are old, so the record shows.

## Test

The three tests `nor_a_twin_that_only_…` in `testing/sim/tests/sim/duplicate_nodes.rs`. Each loses the write without the fix. The mutants are `UnsafeRecoveryOverlooksAFilledDisk` and `FillsAreInheritedLate`.
It was not played on real processes.

The first rule also stops the loss in `an_unsafe_recovery_does_not_cover_a_twin_that_runs_later`. So that test's mutant has a new one, `nor_a_clone_whose_write_is_on_no_disk_that_answers`.

## Cost

The command may have to be repeated if an empty node crashes during the save of its fence, before the others have recovered. No format changes.

## Attempts that failed

None was built. Ending the exception at a fill that this process has not seen itself fails beside a link that works one way. Ending it at any fill would stop the empty disks that the command keeps.

## Review

A model review broke the fix in the simulator. It takes a fence to name one disk, which holds only once the peers have saved that fence.

1. `a` starts on an empty folder, and raises a fence that no peer hears. The folder notes that as its own fill.
2. `a` starts on another empty folder, and fills it under the same fence. The twin recovers and commits as above, and `b` and `d` are rolled back.
3. `a` answers the first process from the abandoned folder, which passes for the later one. That process recovers.
4. `a` gets its later disk back, which still counts. The shard serves without the write.

**Fix.** An incomplete disk that has noted a fill now counts for the exception only while its process is copying, or has raised that fence under the exception. Otherwise it reports no saved epoch, and a replica that was left out must report one too.
`nor_a_twin_that_only_a_disk_remembers_whose_fence_an_abandoned_folder_has_too` and `nor_such_a_twin_if_that_replica_was_left_out` lose the write without that.
The mutants are `AbandonedFolderPassesForALaterOne` and `LeftOutFolderPassesForALaterOne`.

**Cost.** The command may have to be repeated if an empty node restarts after it has raised its fence, and before the others have recovered. The manual already says so. No format changes.

- **Waits, in the simulator.** 1,850 random unsafe recoveries of three and five all ended. Beside cuts and wrong clocks one command was enough, and after restarts two were. The search was not kept.
- **On real processes.** One command was enough with one or two of three empty, and with two or four of five.
- **By reading alone.** A promoted successor has the origin before it has the records of fills, so it can still let the first process recover too early. But the twin's witnesses are then all lost or old, and stay so, so the shard waits.
  Records that an empty disk takes over early can only make another disk count as lost.

A further model review could not break that repair. These sweeps in the simulator were not kept.

- **Losses.** It abandoned the folder at each of 12 steps of its fill, with a right and a fast clock, kept and left out, and with a full and an empty disk at the command. None of the 96 runs lost the write. Without the repair 8 did.
- **The promoted successor.** It does let the first process recover too early, in 12 of 20 schedules. No other replica then recovered, and no read was stale. Its predecessor cannot count, because that needs a third replica which has recovered, and so knows of the fill.
- **Waits.** With most disks of three or five empty, one node was restarted or wiped at each of 27 steps after the command. All 1,296 shards came back with the write: 1,082 after one command, and the others after two.

## The promoted successor

From level 3, a successor that has its origin and no fence yet reports no saved epoch either, unless the command has reached that very process.
`histories::a_promoted_successor_does_not_vouch_…` catches `SuccessorVouchesWithoutFills`. The command must be repeated if an empty successor restarts before the shard serves, as the manual says of any node.
