# After a WATCH over the cost limit, EXEC said to send it again

Status: fixed.

## How it showed

By reading: `EXEC` answered `REFUSED`, although no retry could work.

## Cause

Every answer to `WATCH` but a commit counted as a refusal.

## Fix

A `WATCH` that fails makes `EXEC` answer `EXECABORT` with that error.

## Test

`crates/commands/tests/session/resends.rs`: `a_watch_that_is_too_expensive_aborts_its_block`.

## Cost

None.

## Attempts that failed

None.
