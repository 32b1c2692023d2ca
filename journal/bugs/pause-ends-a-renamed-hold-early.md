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

## Review

Without the fix the test fails, with deadlines of 950,010 and 999,500 ms. Six scripts (`RENAME` in both orders of fetching, `COPY`, and `SET … PX`, `LT` and `GT` after a `PTTL`) ran with and without a `PEXPIRETIME`,
with a pause of 60 s before each attempt in turn and before all, and with a wall clock that was set back. No renamed or copied hold ended early, no pause cost another attempt, and each script saw the deadline that was stored.

The cost is wider than stated. Once a script has read any stored time to live, the added time goes to every lifetime whose `PEXPIRETIME` it reads. So a `PX 100` lasted 60.2 s after a pause of 60 s, where the old limit allowed 10 s.
That is bounded by the request's duration and 0.1%.

By reading: a plain `RENAME` or `COPY` uses no clock of its node. Two other durations in the commands crate come from the wall clock: how long a script has met conflicts, and how long a refusal has held up a pipeline.
Both decide only how soon a request is refused. The simulator takes both clocks from one reading of its own time. A machine whose monotonic clock stands still while it is suspended would add too little; that was not staged.
