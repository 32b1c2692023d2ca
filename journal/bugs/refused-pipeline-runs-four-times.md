# A library ran a pipeline four times because one of its commands was refused

Status: fixed.

## How it showed

With go-redis, one `DECRBY 120` beside a command for a dead shard took 480.

## Cause

Every refusal was `TRYAGAIN`, a code that go-redis and ioredis resend by themselves, with the whole pipeline or block.

## Fix

Every refusal is `REFUSED`, which no library knows. The examples resend by themselves.

## Test

`crates/commands/tests/transcripts/watch`, `tokens` and `resends` (`transcripts::*`) pin the code.

## Cost

The interface changes: applications see every refusal, and must resend.

## Attempts that failed

None.

## Review

For its new checks of faults, `scripts/stock-clients` had let all its own reads and writes take 60 s and meet a closed port. They have their 10 s again, and any failure counts: the new checks verify once the node is back.
