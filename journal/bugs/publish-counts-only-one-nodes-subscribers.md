# `PUBLISH` and `PUBSUB` counted only one node's subscribers

Status: fixed from level 3, for the nodes that the channel's leader can reach. The manual listed it, and a model reproduced it.

## How it showed

A client subscribed at one node, and another published at a second. The message arrived, but `PUBLISH` answered 0. So did `PUBSUB NUMSUB` and its relatives.

## Cause

Only its own node knows of a subscription. A node asks a shard for the messages of whole slots, and names no channel or pattern.

## Options

| Design | Verdict |
| --- | --- |
| Ask every node | Not built. It links all nodes with all, and shards that share nothing would exchange messages |
| Register each subscription at its leader | Not built. Every leader would hold and match every pattern, `UNSUBSCRIBE` would wait for it, and a successor would have to collect all again |
| The leader asks the nodes that listen at its shard | Chosen. A shard keeps only a list of nodes |

## Fix

A node with subscribers tells every replica of their shards so, four times a second. Before a transaction with a `PUBLISH` leaves, its node has the channel's leader ask those nodes. `PUBSUB` does the same.
A script that lacks a count runs again with it. If the shard cannot be reached, the command is refused.

- A follower has the list already, so a failover loses nothing. A process answers nothing in its first 0.5 s, unless it is its shard's first leader. At first that one waited too, which made messages late in a new cluster.
- For 3 s after a move, the former owner's listeners are asked as well.
- A node that has not answered in 0.5 s is left out, and is not waited for again until it answers a probe in time or gets a new subscriber.
- A question counts as its connection's memory. A leader queues at most 8 MiB of them, and large ones count against the links' budget for replies.

## What is left

The subscribers of a node that is paused, overloaded or cut off from the leader for 0.5 s are not counted, although they may get the message later. No bounded wait can be exact: such a node looks like a dead one,
whose subscribers have gone or moved. Likewise a leader that is cut off and has not stepped down gives its own clients too low a `PUBSUB` count.

By reasoning, a node's first subscriber at a slot's new owner is missed while neither the asker nor the former leader has heard of the move. That was not staged.

## Tests

`testing/sim/tests/sim/channels/census.rs`, and `channels::publish_counts_the_subscribers_of_other_nodes` on real processes.

## Cost

These follow from the design, and were not measured.

- A `PUBLISH` takes a round trip to its leader first, and a second if another node listens. A listener that falls silent delays those under way by up to 0.5 s.
- A script that uses the reply runs twice. One that calls `PUBLISH` as a statement pays nothing.
- `PUBSUB` now needs its channels' shards, and `CHANNELS` all. Under `ASYNC` it holds up its connection's later commands until it is answered.
- Each turn of a replica has three more comparisons.
