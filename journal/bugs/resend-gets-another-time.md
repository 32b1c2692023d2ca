# TIME in a block with ONCE gave each resend another reply

Status: fixed.

## How it showed

A resend returned the saved replies, but a later `TIME`.

## Cause

The node formats such replies as it queues the command, and a token saves only the outputs of steps.

## Fix

`Block::queue_local` aborts a block with `ONCE` at any command that the node answers by itself, except `PING`, `ECHO` and `SELECT`.

## Test

`crates/commands/tests/transcripts/tokens` (`transcripts::tokens`, the last case).

## Cost

Such blocks are no longer accepted. `TIME` inside a script still is.

## Attempts that failed

None.
