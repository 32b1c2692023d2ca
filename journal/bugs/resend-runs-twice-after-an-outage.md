# A resend ran again once its token had been forgotten

Status: fixed.

## How it showed

After an outage longer than `keep_tokens`, a block was charged twice.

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

The tests that changed with `SENT` were compared with their old forms. `a_token_outlives_a_transaction_that_was_in_doubt_for_longer_than_tokens_are_kept` had come to ignore every first reply but a commit;
it now ignores only `REFUSED` and `EXPIRED`. The fuzzer's races are as strict as before.
