# A leaving shard that is down can block the removal of another

Status: open.

## How it shows

On 3 × 3, `skein remove-shard 0` was killed once it said that the shard sends its clients away. The cluster was restarted, and all of shard 0 was killed at once.
`add-shard` and `rebalance` then worked. But `remove-shard 1` moved its slots, and failed after 30 s with "not all of them have agreed in time", which does not name shard 0. No key was lost.

## Likely cause

This is from reading the code. A shard keeps an outcome until all the other destinations have ended it, and until then `TxnTable::needs` names them all.
Shard 0 never confirmed the transaction by which it began to leave, and shard 1 was a destination of that too.

## What a fix needs

The log would have to record each destination's confirmation by itself. No fix has been tried, and no test shows the bug.
