# A script's `KEYS` listed all shards at a cluster port

Status: fixed. A model testing clients confirmed it.

## How it showed

A plain `KEYS` at a cluster port listed that shard's share, and the same call in a script listed every key. A client that ran the script at each master got each key from all.

## Cause

A script's run did not know its connection's port.

## Fix

It sees the port's share, and the slots of its declared keys. A client routes by those, and after a move they are not in their owner's share. At a shard that is being removed it gets `CLUSTERDOWN`.

The search still covers every shard. Unlike a plain `KEYS`, it does not have leaders confirm [that the node has heard of a removal](stale-heir-omits-a-removed-shards-share.md).

## Test

`crates/commands/tests/session/shares.rs`.
