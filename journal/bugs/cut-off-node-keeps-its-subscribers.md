# A node that was cut off kept its subscribers, who heard nothing

Status: fixed.

## How it showed

In a model review, on real processes. After `skein fault cut`, a blocked pop was disconnected. A subscriber beside it was still connected 12 s later, and got its message only once the cut had healed.

## Cause

A node that is not ready sends away the clients that it has failed, by refusing a request or keeping one waiting. A subscriber makes no request, and its `PING` needs no shard.

## Fix

The listener reports each check that a shard leaves unanswered. For the subscribers of those slots that counts as a refusal.

A node that reaches its own shard is ready, so that did not cover a cut from the channel's shard alone. After 3 s of silence, a subscriber is now disconnected if it loses nothing by that:

- all its channels are on silent shards, or
- another replica of the node's own shard says that it hears that shard. This takes about 2 s more.

Otherwise the shard looks dead to all replicas of the node's own, and a subscriber that also has channels elsewhere stays. It gets those, and the rest once the shard answers. [The manual](../../docs/commands.md) says so.

## Test

`a_node_that_is_cut_off_disconnects_its_subscribers` in `crates/cli/tests/cluster/channels.rs`, and the test after it. The three tests that use `disconnected_by` in `testing/sim/tests/sim/channels.rs`.

## Cost

A look at each subscriber twice a second, while a shard is silent.

## Attempts that failed

- **Asking a third shard too** would tell a cut between two whole shards from a dead one. The check of genuineness refused it, since that shard has nothing to do with the subscriber.
- **Disconnecting every subscriber of a silent shard** was not built. A pattern needs every shard, so one dead shard of sixty would silence all patterns until it was back.
