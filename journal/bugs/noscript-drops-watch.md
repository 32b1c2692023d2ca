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

## Review

Read against combined transactions, overdue entries and a repeated `WATCH`; none loses the guards. A pool's next user who sends the very same commands, even under another token, is guarded too and can get a null.
That stays: the node cannot tell that user from one who resends, a null applies nothing, and the other choice loses updates.
