# The resend of a block after NOSCRIPT ran without its WATCH

Status: fixed.

## How it showed

With no fault at all, the resend with `EVAL` sold a seat twice.

## Cause

`EXEC` used up the watches, whatever it answered.

## Fix

The watches are kept after `NOSCRIPT` as [after `REFUSED`](tryagain-drops-watch.md).

## Test

`crates/commands/tests/transcripts/noscript` (`transcripts::noscript`).

## Cost

None.

## Attempts that failed

None.
