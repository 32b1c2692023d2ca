# The chances of a script's random draws depend on the node that it is sent to

Status: fixed.

## How it showed

A raffle with 10 prizes in 100 paid out 1 time in 100 through a node of another shard.

## Cause

Each run took a new time as its seed, and so drew again. Whether there was another run depended on what the first had drawn.

## Fix

All runs of a request have [one seed](script-random-numbers-repeat.md).

## Test

`crates/commands/tests/session/scripts.rs`: `every_run_of_a_script_draws_the_same_numbers`.
The simulator's seeds now draw with `math.random`, and fail without the fix.

## Cost

None beyond that seed.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
