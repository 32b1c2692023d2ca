# A node that reached only its own shard stayed ready

Status: fixed at level 3. The manual listed it, and a model reproduced it.

## How it showed

After `skein fault cut-cross-shard`, the node refused the keys of other shards, and `/health` still succeeded. A load balancer kept sending it clients. So it was with a follower that could open no connection.

## Cause

Readiness looked only at the node's own shard, so that one failed shard does not take all nodes out of the balancer.

## Fix

When a shard that its clients need has failed, a node counts the servers of that shard to which it can connect, and has its peers count too. It is isolated if a peer reaches a majority and more than it does, and misses no shard that it has itself.
A follower is also isolated if it can connect neither to that shard nor to any peer. An isolated node fails `/health`, and disconnects the clients that it refuses.

A node gives way only to a peer that is strictly better off, or to its leader. So no fault makes all nodes of a shard unready by this rule.

Probing at all times would notice the fault before a client does. That was rejected, because shards without common work must exchange nothing.

## Test

In `health`: `a_node_that_reaches_only_its_own_shard_is_not_ready_unless_its_peers_do_no_better` and `a_follower_that_cannot_dial_is_not_ready`. `a_shard_that_is_down_leaves_the_other_shards_nodes_ready` holds the other side.

## Cost

While a shard is down, each node that needs it makes a few handshakes, at first twice a second and then every 8 s.
The nodes of a shard that is cut off as a whole stay ready: they see just what they would if the others were down. A leader that cannot dial its peers stays ready too.
