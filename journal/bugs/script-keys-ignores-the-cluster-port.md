# A script's `KEYS` listed all shards at a cluster port

Status: fixed. A model testing clients confirmed it.

## How it showed

A plain `KEYS` at a cluster port listed that shard's share, and the same call in a script listed every key. A client that ran the script at each master got each key from all.

## Cause

A script's run did not know its connection's port.

## Fix

It sees the port's share, and the slots of its declared keys. A client routes by those, and after a move they are not in their owner's share.
The search still covers every shard.

A model testing the first version found two faults in it, both around `remove-shard`:

- At the leaving shard's port it raised `CLUSTERDOWN` in the script, which a token saved for good. Now the whole request gets that error unsaved, whatever the script catches, and only if it has found a name outside its declared slots.
  A `REFUSED` was tried in between, but libraries fetch no new map on that.
- An heir that had not heard of the removal left out its new share. Now leaders [confirm its roster](stale-heir-omits-a-removed-shards-share.md), as for a plain `KEYS`. So each removal also refuses about one such script, as it does a plain one.

## Cost

At a cluster port, the script no longer sees a tag that is neither in the share nor among its declared keys. Bookings do no further work.

## Test

`crates/commands/tests/session/shares.rs` has one for each.
