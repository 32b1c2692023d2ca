# The resend of a refused block ran without its WATCH

Status: fixed.

## How it showed

Ann's `EXEC` was refused, Bob bought the seat, and her resend on the same connection took it from him.

## Cause

`EXEC` used up the watches, whatever it answered.

## Fix

After `REFUSED` the watches are kept with the block's fingerprint, and guard the next `EXEC` if it ends the same block. Anything else drops them, so that a pool's next user gets no false null. After a refused `WATCH`, the block gets `REFUSED` and its resend `EXECABORT`. A resend with other values is another block, so the manual says to start again from `WATCH`.

## Test

`crates/commands/tests/transcripts/resends` (`transcripts::resends`). `skein check` resends such blocks too, and reports lost updates without the fix.

## Cost

A connection with kept watches is not idle, so a node that is stopping or not ready closes it only at the end of its grace time.

## Attempts that failed

None.

## Review

Read against combined transactions, overdue entries and a repeated `WATCH`; none loses the guards. A pool's next user who sends the very same commands, even under another token, is guarded too and can get a null.
That stays: the node cannot tell that user from one who resends, a null applies nothing, and the other choice loses updates.
