# A fill that only an overlooked peer has heard of can void a sound disk

Status: open. The simulator found it, with `--lifetimes --seed 1000000003987`.

## How it showed

`s1a` started on an empty folder, and only `s1b` saved its fence before the power failed. `s1a` got its true disk back, recovered with `s1c` on an operator's confirmation, and led.
After another power cut `s1b` was back. On its word `s1a` counted its sound disk as lost, and the shard waited until the run ended. Nothing was lost.

## Cause

A fill is harmless if a process of a later epoch has recovered on the true disk (`HardState::outdates`). That process had not heard of the filler's epoch, so only the wall clock could put its own above it.

## Fix

None was tried. A rule that excuses more disks could lose a commit.

## Test

`a_fill_that_only_an_overlooked_peer_has_heard_of_voids_no_disk`, in `testing/sim/tests/sim/outdated_disks.rs`, is expected to fail.
