# A block committed after OUTCOME had said ABORTED

Status: fixed.

## How it showed

A node that had been away for longer than `keep_tokens` passed on a block whose token had been closed and forgotten.

## Cause

`SENT` was optional, and a token without it that the shard had forgotten looked new.

## Fix

`Plan::set_token` requires `SENT`. The examples keep it with the order, and the checkers, the fuzzer and the benchmarks send it.

## Test

`crates/commands/tests/transcripts/tokens` (`transcripts::tokens`, "Without SENT").

## Cost

The interface changes: `ONCE` and `OUTCOME` without `SENT` get an error.

## Attempts that failed

None.

## Review

The test fails without the fix, and the first case holds on real processes. By reading: a token is dated no earlier than its `SENT`, and the floor never falls, so whatever is forgotten gets `EXPIRED`.
That needs the same `SENT` in the block and in `OUTCOME`, as the manual says.
`OUTCOME` and then the block were sent with ten odd values, from −1 to 2⁶³−1. The block never ran.
