# A true confirmation let a replaced server and an excluded replica serve without a write

Status: fixed.

## How it showed

s0c is excluded. s0a is replaced, and the successor commits a write with s0b. Those two go down, and the old s0a boots. After a true `confirm-not-restored`, it
and s0c serve without the write.

## Cause

Only a minority of the original disks knew of the successor, and a confirmed majority could avoid them.

## Fix

Exclusion is deleted. Every start counts every replica, so both peers of three save the epoch of each new process.

## Test

`testing/sim/tests/sim/absences.rs`: `a_replaced_server_and_the_replica_that_was_away_make_no_confirmed_majority`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

An earlier warning in the command was no fix, and is gone.

## Review

Read against the census, the epochs and the handover. Nothing was found, and the sequence that showed the bug held again. Seeds do not find
this loss [under the old rules](../counting-every-replica.md#the-old-rules-under-the-simulators-new-faults), so its directed test is what guards it.
