# A cluster-mode client overlooks a shard that had no slots when it got its map

Status: open.

## How it showed

Three shards had 1,000 keys. All slots of shard 0 were moved away, redis-py's `RedisCluster` connected, and the slots were moved back. From then on its `scan_iter`, and its `DBSIZE` and `KEYS`
on all primaries, found 659 keys. Its `GET`s found all. Moves between shards that it knew did no harm.

## Cause

`CLUSTER SLOTS` cannot list a shard without slots. In Redis the first `MOVED` makes the client fetch the map again, but Skein answers for any key.

## Fix

None. The runbook and `skein move` tell the operator to have such clients fetch the map. A `MOVED` would make libraries resend pipelines without their `WATCH`.

Closing idle connections does not help. Every node was restarted under that client (redis-py 8.2.1), whose pools reconnected without fetching the map, and it still found 659.
Two ways are untried: refusing to move a shard's last slot, and listing such a shard with an empty range, which other libraries may reject.

## Test

`testing/known-bugs/cluster-client-overlooks-a-refilled-shard.py`, which is expected to fail. It plays the client itself, since the redis-py 4.3 of Debian refuses cluster mode where `INFO` says `cluster_enabled:0`.
