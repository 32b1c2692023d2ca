# A library resent a refused block without its WATCH

Status: fixed.

## How it showed

With ioredis a block committed although its watched key had changed.

## Cause

Every refusal was `TRYAGAIN`, a code that go-redis and ioredis resend by themselves, with the whole pipeline or block.

## Fix

Every refusal is `REFUSED`, which no library knows. The examples resend by themselves. For an application that resends, see [tryagain-drops-watch](tryagain-drops-watch.md).

## Test

`crates/commands/tests/transcripts/watch`, `tokens` and `resends` (`transcripts::*`) pin the code.

## Cost

The interface changes: applications see every refusal, and must resend.

## Attempts that failed

None.

## Review

The first case holds on real processes. By reading: all refusals are written in one place, and no reply of the node's own has a code that the manual lists as resent by libraries.
The transcripts pin only the word. What a library does with it is checked only with that library.
