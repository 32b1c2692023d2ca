# `PUBLISH` and `PUBSUB` counted only one node's subscribers

Status: fixed from level 4. The manual listed it, and a model reproduced it.

## How it shows

A client subscribes at one node, and another publishes at a second. The message arrives, but `PUBLISH` answers 0. So do `PUBSUB NUMSUB` and its relatives.

## Cause

Only its own node knows of a subscription. A node asks a shard for the messages of whole slots, and names no channel or pattern.

## Options

Redis Cluster counts in the same way, but a node's ordinary port claims to be a standalone server. It was first argued that no total is possible, since a node that is cut off looks the same whether its subscribers have stayed or left.
That proves too little: one Redis also counts a subscriber that has silently gone.

Two other designs were only weighed.

- Asking every node makes each `PUBLISH` wait for the slowest node of the cluster, and fail with any that is down.
- Registering each subscription at its channel's leader, and each pattern at all leaders, needs new messages behind a level. `UNSUBSCRIBE` would have to wait for the leader, and a new leader could not answer a `PUBLISH`
  until every node had registered again or timed out.

## The attempt that failed

In 43785e40 a node first had the channel's leader ask the nodes that listen there. The counts were right, but a model testing it found worse faults, so it was undone. These are single runs on 1 ms links:

| | Without it | With it |
| --- | --- | --- |
| A block that publishes, while a subscriber's node of another shard is paused | 12 to 50 ms | 500 to 517 ms |
| 10,000 pipelined `PUBLISH`es to names of 1 KB | 0.66 s | 26 s, and 4,821 refused |
| Refused, of 30 publishing scripts beside a dead shard | 7 | 17 |
| One `PUBLISH` | 7 ms | 12 ms |

The second and third might be mended, and the model that tested it would then have kept it. But the first lets one paused node stall other shards. Any exact count that is asked for must wait for a silent node.

## Fix

The second of the designs above, but with [reports to all replicas](../counting-subscribers.md), so that a new leader need not wait.

## Test

`headcounts.rs` in the simulator's tests, and `channels.rs` in the cluster tests.
