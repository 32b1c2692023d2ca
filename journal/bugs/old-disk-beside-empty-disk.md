# An old disk beside an empty one lost a write

Status: fixed.

## How it showed

A write is on a bare majority. One of those restarts on a copy from just before, which no peer can notice, and the others start empty. The shard serves without
the write.

## Cause

Once all replicas had answered, the census stopped counting the disks that may be old.

## Fix

That exception is deleted. The status and an alert name the lost disk and `confirm-not-restored`, and `skein up` leaves its nodes running so that the command
can reach them.

## Test

`testing/sim/tests/sim/outdated_disks.rs`: `an_old_disk_beside_an_empty_one_waits_although_all_answer` and `so_does_a_sound_one_until_it_is_confirmed`.
`crates/cli/tests/cluster/rollbacks.rs`: `up_leaves_a_shard_running_that_waits_for_a_confirmation`.

## Cost

A restart or a power cut while a peer's disk is empty needs a confirmation: see [the table of costs](../counting-every-replica.md#the-cost).

## Attempts that failed

None.

## Review

The test of an interrupted bootstrap had lost the case in which two initialized nodes take writes. It is back, with a confirmation, and now also reads the write afterwards.
Seeds find this loss under the old rules. The sequence that showed the bug held again.
