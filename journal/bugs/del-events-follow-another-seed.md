# A set that is made anew in a batch gets false `del` events

Status: fixed. No release had it.

## How it showed

A model testing the secret seeds of hash tables pipelined two blocks with tokens. The first deleted a set. The second made it anew, popped a member and removed another. Of 200 sets, 62 got a false `del` event, and 43 lacked a true one.

## Cause

Events come from [a second run](overwritten-key-has-no-expiry.md#fix), which treated a batch as one transaction. So the new set took the deleted one's seed, and `SPOP` chose another member than in the first run.

## Fix

The second run begins each member anew, as the feed's does. That costs one more look at each written key, and only while somebody asks for events.

## Test

`key_events::a_set_that_a_later_block_of_a_batch_makes_anew_has_its_true_events`, in the simulator.
