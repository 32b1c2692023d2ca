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

## Review

The test fails without the fix. Every command of the table was tried under `ONCE` with 18 lists of arguments, but for some that delete keys, change their lifetimes or control the connection. So were scripts that use `TIME` and random members.
The 270 blocks that committed, with about 80 different commands, were resent to another shard's node over a second later. Each got its first reply, and none ran again.
