# A node that reaches only its own shard stays ready

Status: open. The manual lists it, and a model reproduced it.

## How it showed

After `skein fault cut-cross-shard`, the node refuses the keys of other shards, and `/health` still succeeds. A load balancer keeps sending it clients.

## Cause

Readiness looks only at the shard of the node itself, so that one failed shard does not take all nodes out of the balancer.

## Fix

None has been tried. The node could ask its peers whether they reach that shard.

## Test

`testing/known-bugs/isolated-node-stays-ready.py`, which is expected to fail.
