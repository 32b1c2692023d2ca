# A leaving shard that is down can block the removal of another

Status: fixed.

## How it shows

On 3 × 3, `skein remove-shard 0` was killed once it said that the shard sends its clients away. The cluster was restarted, and all of shard 0 was killed at once.
`add-shard` and `rebalance` then worked. But `remove-shard 1` moved its slots, and failed after 30 s with "not all of them have agreed in time", which does not name shard 0. No key was lost.

## Cause

A shard keeps an outcome until all the other destinations have ended it, and until then `TxnTable::needs` names them all.
Shard 0 never confirmed the transaction by which it began to leave, and shard 1 was a destination of that too.

## Fix

The log need not record each confirmation, as I had thought. A leader agrees to the removal once it has heard the shard confirm everything, and any later leader takes the removal itself for that confirmation.

The simulator's `resizing::a_leaving_shard_that_is_down_keeps_no_other_from_being_removed` kills a mutant of each half.
