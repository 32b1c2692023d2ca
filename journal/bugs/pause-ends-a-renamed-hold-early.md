# A pause or a wall clock could end the lifetime of a key that a script had renamed early

Status: fixed.

## How it showed

In a directed test, after a review of all that reads a wall clock. A script renamed a hold and read its `PEXPIRETIME`, and fetched the destination before the source.
With its node paused for 60 s between the two fetches, the hold ended 50 s early. With the node's wall clock set back by the 500 ms that lay between them, it ended 500 ms early.

## Cause

An [earlier fix](script-that-reads-a-deadline-ends-it-early.md) makes such a deadline later by the time that the request has taken. It measured that on the wall clock, and allowed at most 10 s in case
that had jumped.

## Fix

It is measured on the monotonic clock, without a limit, and with 0.1% more for drift.

## Test

`crates/commands/tests/session/scripts.rs`: `neither_a_pause_nor_a_wall_clock_brings_the_deadline_of_a_renamed_key_forward`.

## Cost

One more reading of a clock for each request with a script. After a pause, such a key may end late by the whole pause, as it does if the script reads no deadline.

## Attempts that failed

None.
