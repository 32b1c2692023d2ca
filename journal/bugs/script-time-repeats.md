# Scripts that commit one after another see the same `TIME`

Status: fixed.

## How it showed

The usual sliding-window rate limiter, which adds the time to a sorted set, admitted far more than its limit.

## Cause

A leader gave all scripts of one turn of its event loop the same time, and so did a pipeline to the scripts that it merged.

## Fix

Each script gets its own microsecond from one counter for the process. The counter follows the wall clock, and starts again from that if it is set
back by over a second. Two nodes can still coincide by chance, as the manual says.

## Test

`crates/commands/tests/session/scripts.rs`: `merged_scripts_see_different_times`. `crates/server/src/clock.rs`:
`reserved_times_do_not_repeat_and_follow_a_clock_that_is_set_back`. `crates/server/src/settings.rs`:
`scripts_that_a_leader_runs_in_one_turn_see_different_times`.

## Cost

An atomic update for each run, and a reading of the clock for each run at a leader.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
