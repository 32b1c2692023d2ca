# Consumer groups

Status: current.

## The problem

[Streams](streams.md) had no groups, so a worker had to keep its own last id, and `skein import` stopped at any Redis that used them. Three things made them hard. A group whose workers forget `XACK`
gathers millions of pending entries, and must still be cheap to use and possible to destroy. Idle times must be the same on every replica, and in a script's rerun. And a stream without groups had
to keep its bytes and its costs, because groups are the first format that a rolling upgrade turns on.

## The layout

| Option | Verdict |
| --- | --- |
| Pending entries as fields of the hash table | Not built. `XPENDING` and `XAUTOCLAIM` need them in order |
| One element of a tree for each | Not built. By the meter's own figures, destroying a group of a million would cost over twice the limit, so it would need a collector of garbage |
| Marks in the stream's own blocks | Not built. A pending entry outlives its entry, and a consumer's history would read everybody's |
| **Runs of up to 192 entries as the elements of a tree for each group** | Chosen. An entry takes about 5 bytes, and a read of 100 rewrites one or two runs of each list |

Each entry is in two lists of that tree, the group's and its consumer's. A run of up to about 20 lies in its node, so workers that keep up change one node. Groups and consumers are fields of the
stream's hash table. All these are pages of the key, so moves, backups, repair, `DEL` and expiry needed no change.

Bytes of cost, with two consumers that take 50 in turn (`one_entry_is_cheap_among_many_pending_and_all_can_be_dropped_at_once`). The limit is 33.5 million.

| Pending entries | 10,000 | 1,000,000 |
| --- | --- | --- |
| `XREADGROUP` of 10 | 16,923 | 36,794 |
| `XREADGROUP` of its own 10 | 30,264 | 42,200 |
| `XACK` | 22,850 | 32,722 |
| `XCLAIM` | 39,349 | 54,052 |
| `XAUTOCLAIM` of 10 | 39,893 | 55,364 |
| `XPENDING` | 11,548 | 17,765 |
| `XPENDING` of a consumer's 10 | 7,921 | 9,258 |
| `XINFO GROUPS` | 1,741 | 1,269 |
| `XPENDING IDLE` that finds none | 108,901 | 10,618,901 |
| `XGROUP DELCONSUMER` | 252,340 | 24,340,909 |
| `XGROUP DESTROY` | 55,891 | 4,906,879 |
| `XTRIM MAXLEN 0` | 124,874 | 11,161,881 |

## Beside Redis

By `scripts/groups-beside-redis`: a release build with one shard of three replicas, and one Redis 7.0.15 that syncs every write. These are medians of one run, on 32 cores at a load of 62 to 76. They include redis-py's own time,
which is most of the second row. Deleting and destroying were each done once.

| Milliseconds | Skein, 1,000 pending | Redis | Skein, 1,000,000 pending | Redis |
| --- | --- | --- | --- | --- |
| `XREADGROUP` of 1 | 1.51 | 0.44 | 1.07 | 0.76 |
| `XREADGROUP` of 1,000, which leaves 20,000 more pending for the rows below | 10.7 | 10.6 | 10.8 | 11.4 |
| `XCLAIM` | 1.74 | 0.55 | 1.18 | 0.51 |
| `XAUTOCLAIM` of 100 | 2.87 | 2.43 | 2.61 | 2.57 |
| `XPENDING` | 0.27 | 0.05 | 0.32 | 0.04 |
| `XPENDING … IDLE` that finds none | 1.13 | 2.30 | 44 | 81 |
| `XACK` | 1.20 | 0.43 | 1.17 | 0.45 |
| `XGROUP DELCONSUMER` | 1.12 | 0.58 | 157 | 169 |
| `XGROUP DESTROY` | 1.13 | 3.30 | 60 | 102 |

**Pipelined reads of one entry are 8 times slower than in Redis:** 11,200 a second against 93,000 to 100,000, and 7,600 under a profiler. The leader spends 86 µs on each, over its prefetcher, its event loop and its applier.
The profile is flat, and packing runs is about a fifth of it, so a shortcut for appends was not built. With `NOACK` it was 23,000 a second, and with `COUNT 100`, 108,000 entries.

Of 60 tests of groups in Valkey's branch 7.2, Skein passed 50 and Redis 7.0.15 passed 46. Two more were left out, since they leave clients blocked when they fail. Only Skein failed two: one needs `INFO errorstats`, and the other showed
that a payload of Redis 6 got no `entries-read`, which is fixed.

## The level

`StreamOp::Info` outputs one more item only if the stream has groups. `COPY`, `RENAME` and `DUMP` ask for groups only after they have seen that. Going by the node's own level would have lost data: a node
that learned of the level a moment late would have renamed a stream without its groups.

## Time

A delivery gets the Unix time that is logged with its proposal, as an id does, and a script pins its own in the same way. A [date](dating.md) would cost three message delays across shards. Without one, an entry looks
idle early by as long as its read waited for locks, or by up to 5 s after a slow script.

## Waking

A waiter names its group, and the leader counts the entries that are new to that, from the blocks' summaries. It wakes that many, as for [a list](blocking.md), or all if the group is gone.
Waiting for an id, as `XREAD` does, needed no new message. But it would wake every consumer for each entry, each into a logged write, and would miss `XGROUP SETID` and `DESTROY`.

## Importing

Redis's append-only file rebuilds a group with `XCLAIM … FORCE`, which drops pending entries that the stream has lost. The feed's commands must suit any Redis, so it
[adds and deletes stand-ins](bugs/feed-drops-deleted-pending-entries.md). An import must find exactly its source when it is run again, so it has a subcommand of its own, `XGROUP RESTORE`.

## What is not solved

- After each write to a stream, the leader looks up every group that has a sleeping consumer.
- Destroying a group worked with 25,000 consumers, in 0.2 s, and was too expensive with 30,000. Some must then be deleted first.
- The names of a stream's groups are one field. So they may have 1 MiB together, and `XGROUP CREATE` rewrites them all.
- A trim that drops millions of entries copies the groups, and can be too expensive if those have hundreds of thousands of pending entries. Smaller trims work.
- Replies are those of Redis 7.0. So `XINFO CONSUMERS` lacks `inactive`, and a read that finds nothing creates no consumer and writes nothing.
