# A clone that started beside an excluded replica was forgotten with one old disk

Status: fixed.

## How it showed

s0c is excluded. s0a is cut off, and a clone of it commits a write with s0b. Later s0b starts on a copy from before that, reaches the first s0a, and serves
without the write.

## Cause

The clone recovered without the excluded replica, so only s0b knew of it.

## Fix

Exclusion is deleted. Every start counts every replica, so both peers of three save the epoch of each new process.

## Test

`testing/sim/tests/sim/absences.rs`: `a_clone_is_not_forgotten_with_one_old_disk`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

None was built. No narrower rule can work: to the first s0a and s0b this is a plain restart beside a dead peer.

## Review

Read against the census, the epochs and the handover. Nothing was found, and the sequence that showed the bug held again. Seeds do not find
this loss [under the old rules](../counting-every-replica.md#the-old-rules-under-the-simulators-new-faults), so its directed test is what guards it.
