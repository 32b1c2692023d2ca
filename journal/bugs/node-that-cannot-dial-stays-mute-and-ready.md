# A node that could not open connections stayed mute, and called itself ready

Status: fixed.

## How it showed

A follower behind an outbound firewall lost its old connection, at the leader's end first. The leader connected to it, yet it never answered there. At a tolerance of 0 it refused every request, with `/health` at 200.

## Cause

Two causes. Of two connections with a peer, a node writes to one and only reads from the other. When the first closed it dialled anew, and did not use the second.
And a replica that hears but is not heard learned that only from its exclusion, which never came at a tolerance of 0.

## Fix

When the connection in use closes, the link falls back on the newest other one with that peer. The loss is still reported, so that what it swallowed is sent again.

Each `Append` says whether the leader hears that follower, and a follower that is not heard counts as cut off ([journal](../counting-every-replica.md)).

## Test

`a_link_falls_back_on_the_connection_that_the_peer_has_opened`, in `crates/server/src/net/peers/tests/mod.rs`, and
`a_replica_that_hears_its_leader_but_is_not_heard_is_cut_off`, in `testing/sim/tests/sim/readiness.rs`, at both tolerances.

## Cost

One byte in each `Append`. If the other connection is dead too and nothing has shown that yet, the new dial comes up to 2 s later.
A node that cannot dial still cannot reach the nodes of other shards that have not dialled it. It is then [not ready](isolated-node-stays-ready.md).

## Attempts that failed

None.

## Review

Read for a fallback on a dead connection, after a peer's restart and in a partition. Nothing was found beyond the cost above. This was not staged.
