# OUTCOME said ABORTED of a commit whose token had been forgotten

Status: fixed.

## How it showed

`OUTCOME`, asked after `keep_tokens`, contradicted the data.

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

Reviewed with [the other half of this fix](absent-node-commits-after-outcome-said-aborted.md#review). The first case holds on real processes.
