# A library resent refused writes after later ones

Status: fixed.

## How it showed

The writes of one connection took effect out of order.

## Cause

Every refusal was `TRYAGAIN`, a code that go-redis and ioredis resend by themselves, with the whole pipeline or block.

## Fix

Every refusal is `REFUSED`, which no library knows. The examples resend by themselves. Later commands of a pipeline still run after a refused one, and the application sees that.

## Test

`crates/commands/tests/transcripts/watch`, `tokens` and `resends` (`transcripts::*`) pin the code.

## Cost

The interface changes: applications see every refusal, and must resend.

## Attempts that failed

None.

## Review

Reviewed with [the other half of this fix](library-resends-exec-without-its-watch.md#review). The first case holds on real processes.
