# A node that was cut off kept its subscribers, who heard nothing

Status: open for a cut between shards. It is fixed for a node that is cut off from its own.

## How it showed

In a model review, on real processes. After `skein fault cut`, a blocked pop was disconnected. A subscriber beside it was still connected 12 s later, and got its message only once the cut had healed.

## Cause

A node that is not ready sends away the clients that it has failed, by refusing a request or keeping one waiting. A subscriber makes no request, and its `PING` needs no shard.

## Fix

The listener reports each check that a shard leaves unanswered. For the subscribers of those slots that counts as a refusal.

A node that is ready keeps its subscribers, as it keeps all its clients. So one that reaches its own shard but not the channel's still leaves them waiting.

## Test

`a_node_that_is_cut_off_disconnects_its_subscribers` in `crates/cli/tests/cluster/channels.rs`.

## Cost

A look at each subscriber twice a second, while a shard is silent.

## Attempts that failed

None.
