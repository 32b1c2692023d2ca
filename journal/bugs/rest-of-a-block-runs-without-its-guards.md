# The rest of a replayed block ran without its ONCE and REQUIRE

Status: fixed.

## How it showed

After a lost connection Lettuce replayed a block from behind its `MULTI`. The guards got errors, and the writes ran one by one.

## Cause

The interpreter forgot a `ONCE` or a `REQUIRE` that stood outside a block.

## Fix

After one, every command gets an error until `EXEC`, `DISCARD` or `RESET`. A replay that began behind the last guard was [fixed later](lettuce-replays-behind-its-guard.md).

## Test

`crates/commands/tests/transcripts/lost_multi` (`transcripts::lost_multi`).

## Cost

Somebody who types `REQUIRE` outside a block must send `DISCARD`.

## Attempts that failed

None.

## Review

Read against `ASYNC`, a login that is still awaited, and an oversized or malformed `ONCE`. Nothing runs in any of them.
