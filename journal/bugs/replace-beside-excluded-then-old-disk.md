# A replaced server vouched for an exclusion that had ended

Status: fixed.

## How it showed

s0c is excluded. s0a is cut off, s0c is back, and s0a is replaced with both peers answering. Later s0b starts on a copy from before that, reaches only the old
s0a, and the two serve without a write.

## Cause

The old s0a still held that s0c was excluded, so s0b recovered from it alone.

## Fix

Exclusion is deleted. Every start counts every replica, so both peers of three save the epoch of each new process.

## Test

`testing/sim/tests/sim/absences.rs`: `a_successor_that_both_peers_have_answered_is_not_forgotten_with_one_old_disk`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

None was built. Having a successor wait for both peers would not help.

## Review

Read against the census, the epochs and the handover. Nothing was found, and the sequence that showed the bug held again. Seeds do not find
this loss [under the old rules](../counting-every-replica.md#the-old-rules-under-the-simulators-new-faults), so its directed test is what guards it.
