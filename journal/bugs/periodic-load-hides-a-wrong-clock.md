# Periodic load kept a leader from noticing its wrong clock

Status: fixed.

## How it showed

In the simulator, a leader of three replicas was sent a write of five shards every 10 ms. Its wall clock was set two hours ahead. It did not hand over, as [the manual](../../docs/operations.md#skeinclockskew) says it does
within a few seconds. So it would have gone on misreading `EXPIREAT` and `SENT`.

## Cause

A ping rides on one of the first five messages after it is due. Under periodic load those always went to the same nodes. The leader never got one follower's wall time, so no majority agreed on the time.

## Fix

A follower that has had no ping for two seconds gets one with its next append, unless another ping is unanswered.

## Test

`a_leader_with_a_wrong_clock_is_replaced_under_periodic_load_too` in `testing/sim/tests/sim/clock_skew.rs`.

## Cost

At most one more ping for each follower in two seconds. No format changed.

## Attempts that failed

None.

## Review

By reading only, and nothing was found. A ping out of turn rides on an append, at most one to each follower in two seconds. A dead follower holds up the others' only until the next ordinary ping is answered.
