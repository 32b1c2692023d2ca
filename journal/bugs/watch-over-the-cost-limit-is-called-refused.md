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

## Review

Staged on real nodes with a `WATCH` of 60 values of 900 kB, and of 600 of 60 kB. At 499dc03 `EXEC` answered `TRYAGAIN`. Now it answers `EXECABORT` with the limit, writes nothing, and the next block runs.

The test fails without the fix. By reading: a `WATCH` that fails in a shared transaction is answered as if alone, and the first error is kept, so no failure lets the next `EXEC` run unguarded.
`EXECABORT` ends the watches, as in Redis.
