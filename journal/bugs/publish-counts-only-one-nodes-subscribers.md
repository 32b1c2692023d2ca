# `PUBLISH` and `PUBSUB` count only one node's subscribers

Status: kept, since Redis promises no more of a cluster. The manual lists it, and a model reproduced it.

## How it shows

A client subscribes at one node, and another publishes at a second. The message arrives, but `PUBLISH` answers 0. So do `PUBSUB NUMSUB` and its relatives.

## Cause

Only its own node knows of a subscription. A node asks a shard for the messages of whole slots, and names no channel or pattern.

## Why it stays

Redis's manual defines the reply in a cluster as the number of clients on the publisher's own node, and Skein's manual says the same. No exact total can be given without waiting for other nodes:
a node that is cut off looks the same whether its subscribers have stayed or left. So one failed node would hold up every shard's `PUBLISH`, against promise 5.

Two designs were weighed, and neither was built.

- Asking every node makes each `PUBLISH` wait for the slowest node of the cluster, and fail with any that is down.
- Registering each subscription at its channel's leader, and each pattern at all leaders, needs new messages behind a level. `UNSUBSCRIBE` would have to wait for the leader, and a new leader could not answer a `PUBLISH`
  until every node had registered again or timed out.

## Test

`channels::each_node_counts_its_own_subscribers_and_all_get_the_message`.
