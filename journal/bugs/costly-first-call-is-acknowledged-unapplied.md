# A script whose first call is too expensive is acknowledged, and writes nothing

Status: fixed.

## How it showed

One `ZADD` of 3,900 members of 1,000 bytes in a script returned null and added nothing. A `RENAME` in the same block answered `OK` without running.

## Cause

A step that passes the cost limit is not kept, so the run was only a `Fail` and counted as a read. The attempt of a read drops that step, and the
empty transaction committed.

## Fix

A run that is too expensive is never sent as a read, so its `Fail` is certified. If the costly step's key was a guess, the run asks for that key, and
the error does not rest on the guess.

## Test

`crates/commands/tests/session/guesses.rs`: `a_first_call_that_is_too_expensive_is_an_error` and
`a_call_that_is_too_expensive_only_on_a_guess_is_no_error`.
The simulator's seeds now send such a call, and fail without the fix.

## Cost

One more round before such an error.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
