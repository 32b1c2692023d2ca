# A fill that only an overlooked peer has heard of can void a sound disk

Status: open. The simulator found it, with `--lifetimes --seed 1000000003987`.

## How it showed

`s1a` started on an empty folder, and only `s1b` saved its fence before the power failed. `s1a` got its true disk back, recovered with `s1c` on an operator's confirmation, and led.
After another power cut `s1b` was back. On its word `s1a` counted its sound disk as lost, and the shard waited until the run ended. Nothing was lost.

## Cause

A fill is harmless if a process of a later epoch has recovered on the true disk (`HardState::outdates`). That process had not heard of the filler's epoch, so only the wall clock could put its own above it.
In the test the clock is set back between the two starts.

## Fix

None was built, since a rule that excuses more disks could lose a commit. These were considered:

- **Comparing the fences of the fill and of the recovery.** That [has lost writes twice](unfinished-fill-outdates-a-sound-disk.md#attempts-that-failed).
- **Excusing the disk because `s1c` has no record of the fill.** That shows nothing if `s1c`'s disk is empty or may be an old copy. And once that disk is known to be current, the shard serves anyway.
- **Excusing it because it has recovered without `s1b`.** The fill could as well have come after that recovery, and have ended. The other folder may then have the only copy of a commit.

An operator can end the wait by [the runbook](../../docs/operations.md#when-a-shard-is-unavailable), for the replica keeps the log of a disk that it has given up.
If the other two have their disks, the status asks for `confirm-not-restored`. If one of those is lost too, it takes `unsafe-recover` with all three running. That loses nothing here, because the empty folder never served.

## Test

`a_fill_that_only_an_overlooked_peer_has_heard_of_voids_no_disk`, in `testing/sim/tests/sim/outdated_disks.rs`, is expected to fail.
`an_operator_ends_the_wait_for_such_a_disk_and_loses_nothing` takes both ways out, in eight schedules each.

## A relative

`--seed 71013286` was the only failure in 200,000 fresh plain seeds at 50e253c8. Node `s2a` ran on two machines, and each process took a higher epoch in turn, until both had given up their disks.
In the same 8 ms the simulator wiped `s2c`, since `s2a` had just recovered. With two of three disks counted as lost, the shard waited for an operator. Nothing was lost, and no fix was tried.
