# A new node said that an upgrade had not been finalized

Status: fixed.

## How it showed

A model review added a shard after `skein upgrade --finalize`. For 60 to 90 ms its nodes answered `XREADGROUP` with "ERR this needs level 2", which no client retries.

## Cause

An empty disk begins at the founding level, and the node took clients before its first handshake.

## Fix

A node that starts below its newest level asks a majority of the oldest shard. Any one peer would not do, since it may be as new.
Its first clients wait for that, for up to a second. After that, commands of a later level get `REFUSED` until it has heard.

A node that has not heard within that second still runs scripts and `RESTORE` at the level of its disk. Refusing them all would stop the scripts of healthy shards in a cluster that was never finalized, whenever its oldest shard is down.

## Test

`crates/cli/tests/cluster/rolling/groups.rs`: `a_node_of_an_added_shard_does_not_deny_groups_before_it_has_heard_the_level`.
