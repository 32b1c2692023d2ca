# A cluster-mode client overlooks a shard that had no slots when it got its map

Status: fixed.

## How it showed

Three shards had 1,000 keys. All slots of shard 0 were moved away, redis-py's `RedisCluster` connected, and the slots were moved back. From then on its `scan_iter`, and its `DBSIZE` and `KEYS`
on all primaries, found 659 keys. Its `GET`s found all. Moves between shards that it knew did no harm.

## Cause

`CLUSTER SLOTS` cannot list a shard without slots. In Redis the first `MOVED` makes the client fetch the map again, but Skein answers for any key.

## Fix

A node cannot tell which map a client has, so the answer must be right for every map that was ever given. Hence what a cluster port shows, its *share*, no longer
follows moves: it is the shard's founding range, read from whichever shards own that now. And every map names every shard with a share, by lending a slot to one that has none.
A request for that slot takes one more hop. This also cures a scan of each master in turn while slots move, which could miss or repeat keys.

The price is that `DBSIZE` on a cluster port no longer tells how full that shard is, once slots have moved. `skein import` told the two ports apart by the keys that it saw, and now asks `CLUSTER MYSHARE`.

| Other way | Why not |
| --- | --- |
| Close idle connections | Tried by restarting every node. redis-py 8.2.1 reconnected without fetching the map, and still found 659 |
| Answer `MOVED` once | A stale client's new connection looks like a fresh client's. Libraries also resend pipelines without their `WATCH` |
| Refuse to move a shard's last slot | It does nothing for a shard that is added later |

## Test

`the_masters_of_any_map_that_was_ever_given_show_each_key_once_even_while_slots_move` in `crates/cli/tests/cluster/moves.rs`.
