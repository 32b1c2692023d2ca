# A successor that started beside an excluded replica was forgotten with one lost disk

Status: fixed.

## How it showed

s0c is excluded. s0a is cut off and replaced, or started again elsewhere. The new process commits a write with s0b, and goes down. s0b loses its disk, copies
from the old s0a, and both serve without the write.

## Cause

The new process recovered without the excluded replica, so one disk alone knew that the old one no longer counted.

## Fix

Exclusion is deleted. Every start counts every replica, so both peers of three save the epoch of each new process.

## Test

`testing/sim/tests/sim/absences.rs`: `a_second_process_is_not_forgotten_with_one_lost_disk`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

None was built. Making only successors and empty disks wait would leave the case of a clone.

## Review

Read against the census, the epochs and the handover. Nothing was found, and the sequence that showed the bug held again. Seeds do not find
this loss [under the old rules](../counting-every-replica.md#the-old-rules-under-the-simulators-new-faults), so its directed test is what guards it.
