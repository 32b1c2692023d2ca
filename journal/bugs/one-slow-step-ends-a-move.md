# A move started over if one step that prepares its target was given up

Status: fixed. Found by the simulator, and not shown on real processes.

## How it showed

In `--resize` seed 93221770 at 3119a10d, a shard never left. Ten moves in a row failed after the faults had stopped.

## Cause

Appends overtook each other, and a follower that fetches a block does not ack it to the delegate. With the other follower behind, only a resend could make up for that, and in this seed it came later than a request's deadline.
A load is then sent again. But the step that has the target record changes ended the move, after the whole copy, and so did the one that gives it the last flush.

## Fix

Both are sent again like loads. The seed passes. Four of its ten moves had ended because the target cancels one that stands still, and that is unchanged.

## Test

`moves::a_move_goes_on_if_the_step_that_has_its_target_record_is_given_up` catches `SlowPreparationEndsTheMove`.

## Cost

None.
