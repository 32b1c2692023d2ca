# A new node said that an upgrade had not been finalized

Status: fixed.

## How it showed

A model review added a shard after `skein upgrade --finalize`. For 60 to 90 ms its nodes answered `XREADGROUP` with "ERR this needs level 2", which no client retries.

## Cause

An empty disk begins at the founding level, and the node took clients before its first handshake.

## Fix

A node that starts below its newest level asks a majority of the oldest shard. Any one peer would not do, since it may be as new.
Its first clients wait for that, for up to a second. After that, commands of a later level get `REFUSED` until it has heard.

That left scripts and `RESTORE`, as a model found by reading this entry. They ran at the level of the disk, and a token saved their false error. And a resent block got `EXECABORT`, although it had committed.
A node that is bound to a level which it has not activated had the same faults.

Refusing all scripts would stop those of healthy shards in a cluster that was never finalized, whenever its oldest shard is down. So such a node refuses just the runs and blocks that would have gone otherwise at a higher level.
The cost is that leaders do not run its scripts again meanwhile, so those on hot keys are slower. A script takes its level when it starts, and not when it is queued.

## Test

`crates/cli/tests/cluster/rolling/groups.rs`: `a_node_of_an_added_shard_does_not_deny_groups_before_it_has_heard_the_level`.
`crates/commands/tests/session/levels`: `a_node_that_doubts_its_level_refuses_only_what_depends_on_that`.
