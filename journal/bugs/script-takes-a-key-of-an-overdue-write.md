# A script in its turn took a key of an overdue write

Status: fixed. A model suspected it in [a review](../overdue-writes.md#what-stays), and another staged it in the simulator.

## How it showed

An old write was [kept alive](slow-links-let-an-abandoned-write-land-late.md) for 2.05 s. A new script waited behind it at a key that the write only read. The missing proposal then came, a minute ahead, and moved the write behind the script.
The script ran again, took one of the write's keys, and was overwritten there.

On links of 1 ms a sweep always abandoned the write first. It took links of 0.2 ms, which may be why an earlier search had found nothing.

## Cause

A script may take a key from any later lock that has had no vote. Only keys that it named on arrival were screened against overdue writes.

## Fix

At [its deadline](../one-deadline.md) a write is abandoned, or counts as voted on. No script takes a key from such a write.

The reverse was possible too: an overdue script could take a key that a later request had used. It now takes none, and its delegate is told that it was stale. That costs only scripts which have waited 2 s at a leader.

## Test

`a_script_takes_no_key_of_an_overdue_write_in_its_turn` and `an_overdue_script_takes_no_further_key`, in `testing/sim/tests/sim/late_writes/deadlines.rs`.
