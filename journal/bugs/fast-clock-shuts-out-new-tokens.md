# New tokens were `EXPIRED` while a shard's clocks were an hour ahead

Status: fixed. The manual listed it, and a model reproduced it in the simulator.

## Cause

Besides the floor of the tokens that it has forgotten, a leader compared `SENT` with its wall clock.

## Fix

That `SENT` must now be too old by [the shard's time](../shard-time.md) too, which began at the Unix time and follows no jump. The floor is unchanged, so no forgotten token passes. The bound is logged, so it needs no level.

If the clocks were already that far ahead when the shard was founded, it has nothing true to go by.

## Test

`clocks_that_jump_ahead_shut_out_no_new_token` in the simulator, with the mutant `FastClockShutsOutTokens`.

## Cost

After a long outage, a token that was never used can commit with a `SENT` that is older than an hour by as much.
