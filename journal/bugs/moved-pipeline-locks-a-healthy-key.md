# A pipeline that a move had split locked a healthy shard's key

Status: fixed at level 3. A model suspected it from the code, and the simulator showed it. Not shown on real processes.

## How it showed

A connection pipelined `INCR`s of two keys of one shard while one of them moved to another. That shard failed just after the move. Everybody was refused the key that had stayed, until it was back.

## Cause

A healthy shard can [withdraw](pipelined-neighbour-locks-a-healthy-key.md) only if its part says where the pipeline's units begin. A rerouted request took that from its old parts, which lack it if all units needed the same shards.

## Fix

The delegate keeps those positions with the request.

## Test

`neighbours::a_pipeline_that_a_move_has_split_locks_no_healthy_key` in the simulator, with the mutant `MoveForgetsAPipelinesUnits`.

## Cost

Each round of several commands that writes to one shard builds a list of them.
