# The change feed

Status: current.

## The problem

A booking reached other services only through an outbox, and nothing could be backed up online. Both need every change of all shards in one serial order, at no cost to a cluster that wants neither.

## The choice

Each applier records its changes with the resolved timestamp, and a reader merges them by timestamp. Only the last row's other option was built; it is commit 0e9a0e2a.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| When does a shard record? | Until `keep_changes` after the last tick in its log | A setting | It needs no restart, all replicas agree, and a forgotten feed stops costing. The mover passes a tick to its target. |
| What is a tick? | A log entry | A transaction | It needs no id, lock or answer. |
| What is a mark? | A control that locks all slots, and may be given up after a vote | `DBSIZE`, or a write | The first misses tokens. With the second, a shard that died during it would stop all others. |
| How are operations on collections found? | The part is run again, if it has more than sets and adds | A hook in the executor | The usual path is untouched. They become Redis commands, which need no manual. |
| Which shards are read? | Those with slots, named in the cursor | All | An empty shard cannot stall the feed, and a new one has no gap. |
| What about a removed shard? | Its files are copied to the first shard that is left | Waiting for readers | A stopped reader would hold the removal up for 15 minutes. |
| How do frames travel? | Polls every 20 ms | A stream | A replica keeps no queue for a reader, so a slow one costs nothing, and any replica can answer. |
| How are they written? | From memory, in bursts of direct I/O, by a thread of their own | Through the page cache | See below. |

## Figures

`scripts/measure-feed --shards 8 --rate 104000 --duration 15s`, on a quiet machine of 32 cores, in four alternating pairs with `--without-feed`. Each run committed 99,747 bookings a second, with a clean audit.

| | Without a feed | With one |
| --- | --- | --- |
| The nodes' CPU for a booking, µs | 180.9, 169.3, 168.6, 168.9 | 170.8, 170.0, 170.8, 169.7 |
| The same for `skein feed` itself | | 6.4 to 6.8 |
| The whole machine's CPU, with the consumer, median | 352 s | 366 s, or 3.9% more |
| Bookings' median, ms | 19.5 to 20.2 | 20.3 to 21.2 |
| Bookings' p99, ms | 28.6 to 34.1 | 30.6 to 32.7 |
| Lag from sending a write to reading its line, median, ms | | 59 to 62 |
| Its p99, ms | | 111, 96, 100, 88 |
| Bytes in change logs for a booking, on three replicas | 0 | 1,375 |

Direct I/O by itself, at 4 × 3 and 38,000 a second on a machine at a load over 100, each run beside a control without a feed: recording cost the appliers 6.4, 5.0 and 9.3 µs a booking before (the last two under `perf`), and with the writing thread 2.8 and 4.5 µs after.
The kernel's work on fresh pages had been 23% of the applier's time. In a test of the writes alone, evicting each file after its sync gained nothing: 1.53 µs against 1.57, and 0.51 direct.

One run of 152,900 bookings had a leader killed, a replica in use paused, another cut off, and a second feed whose consumer never read. The feed had every booking, and gave the same lines from disk after all nodes had been killed.

## What went wrong

- **Timestamps were not quite a serial order:** [a script could take a key out of order](bugs/script-takes-a-key-out-of-order.md).
- **An added shard's changes were skipped without an error.** It worked out its slots from the founding map, which ignores owners that it does not know, and so told readers that it had none. A test on real processes found it.
- I expected a line for each pipelined command. Those without tokens or conditions become one transaction, and the log does not say where each ends.

## What is left

- `skein feed` has one thread, which by its CPU should limit it to about 150,000 bookings a second.
- The simulator checks the merge on frames that it makes itself. The files and the polling are tested only outside it.
