# Concurrent scripts draw the same random numbers

Status: fixed.

## How it showed

With 20 clients on one key, a quarter to a half of 62-bit booking references were duplicates. `SRANDMEMBER` and `SPOP` in a script were seeded alike.

## Cause

The seed was the wall clock and the step's position, and a leader gave all scripts of one turn of its event loop the same time.

## Fix

One random seed is drawn when the request is parsed. It travels in `Eval`, so the leader's run has it too, and each call's seed is derived from it. It
is no part of a token's fingerprint.

## Test

`crates/commands/tests/session/scripts.rs`: `scripts_that_run_at_one_time_draw_different_numbers`.

## Cost

Up to 10 bytes for each script on the wire.

## Attempts that failed

None.

## Review

Read for calls whose seeds give overlapping draws. They do not: each draw is a hash of a counter, keyed by the seed.
