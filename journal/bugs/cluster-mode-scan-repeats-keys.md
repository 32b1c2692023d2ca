# A cluster-mode scan can repeat keys

Status: not a bug, since Redis's `SCAN` promises no more. The manual describes it, and a model reproduced the first case.

## How it shows

A cluster-mode client scans each master in turn. If it has finished with a shard, that shard is removed, and it then scans the shard that inherits its share, it gets those keys twice.
Without a `cluster_port`, it gets every key from every master.

## Why no fix is possible at the configured addresses

Take a key that the removed shard showed. Client A has read it there, keeps its map, and goes on with the other masters, at any later time. Client B fetches its map after the removal.

1. B must get the key from some address in its map, starting from `SCAN 0` on a new connection.
2. A's map can name that same address: any replica may have led when A fetched it.
3. A sends the same bytes there, and may use a new connection too. So it gets the same replies, and the key twice.

Refusing both helps only for as long as B can wait, and A's pause has no bound. Only step 2 can be avoided, by an address that no earlier map has named: a further port at each of the heir's nodes for every removal,
kept for good. Deployments open the ports that the manual lists, so their cluster-mode clients would lose that whole shard. That was not built.

Without a `cluster_port`, an ordinary client takes B's place. It needs every key from the one address at which a cluster-mode client sends the same `SCAN 0`.

A cursor could record the shares with which it began, which would help only a scan that is already under way at the heir. A client that goes on after the removed shard's error would then miss keys, so that was not built either.
A repeated key is the lesser harm, and Redis's `SCAN` allows it.

## Test

`slot_map::a_scan_of_each_master_across_a_removal_misses_no_key_and_repeats_only_that_shards`.
