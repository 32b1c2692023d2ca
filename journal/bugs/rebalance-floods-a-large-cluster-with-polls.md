# A rebalance of 110 shards drowned in its own polls

Status: fixed.

## How it showed

On [330 servers](../full-scale.md), `skein rebalance` moved two pieces in 40 s, and failed with "shard 15 has no leader". Every shard had one.

## Cause

Each of fifty transfers asked every node for its status before each piece. That is 16,500 connections at once, and they timed out.

## Fix

The transfers share one poll at a time, and none takes a result from before it asked. The test is in `shared_poll.rs`. The same command then ran on the same cluster.
