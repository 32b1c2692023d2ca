# A successor forgot that a peer had been started twice

Status: fixed.

## How it showed

s0a is paused and started again elsewhere, and commits a write with s0c. s0b is handed over to a learner. The first s0a wakes, and the successor recovers from
it and from the old s0b, without the write.

## Cause

The successor counted its predecessor's answer, but did not take over the epochs that this knew.

## Fix

It learns them from each of its predecessor's messages before it counts an answer. That also discards what a former process has answered already.

## Test

`testing/sim/tests/sim/handover.rs`: `a_successor_ignores_the_processes_that_its_predecessor_ignored`.

## Cost

None.

## Attempts that failed

None.

## Review

Read for a fill that only the predecessor and one peer have saved. Every earlier disk is of an earlier generation, or incomplete. Nothing was found, and the sequence that showed the bug held again.
