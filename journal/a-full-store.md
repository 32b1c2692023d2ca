# Letting the benchmark see a full store

Status: current.

**Problem.** Every figure of the main job was of a nearly empty store, or of one [filled with 4 KiB blobs](more-data-than-memory.md) that no booking reads. A separate program, with no audit, filled one shard with
32 GB of seats and records. That shard made 10 to 16 read calls a booking in place of one, and its highest rate halved. `skein bench` could show none of it:

- An archive of 33 GB has 8 million keys, and real rows make 240 million. Indexes and filters cost by the key.
- It wrote the riders just before the sale, so they were never cold.
- Each key began with the run's name. The store sorts a slot's keys by what precedes the first digit or brace, so seats, records and wallets were one family.
- No node counted its reads.

**Decision.** `--history SIZE` loads past seats and records under the trains' tags, and names every key with the run at its end. Nodes count read calls, keys, runs and the index bytes that are not in memory.
Without the option, the job and its names are as they were.

## What it shows

One replica with `memory` at 64 MiB, a sixteenth of the default, so 2 GB stand for 32. It had 40,000 riders, and 2,000 bookings a second for 8 s. The history grew from row to row, and each row is one run of a
development build. The machine had a load average near 200, so there are no times here, only counts. Every audit was clean.

| History | Keys, millions | Runs; with no filter | Index on disk, MiB | Read calls a booking |
| --- | --- | --- | --- | --- |
| 0 | 0.5 | 13; 0 | 0 | 1.7 |
| 0.2 GB | 2.1 | 106; 1 | 0 | 1.9 |
| 0.66 GB | 5.9 | 89; 6 | 0 | 1.9 |
| 1 GB | 9.4 | 184; 9 | 18 | 3.9 |
| 1.25 GB | 10.7 | 101; 5 | 18 | 3.8 |
| 1.5 GB | 12.8 | 87; 8 | 24 | 7.2 |
| 1.75 GB | 14.9 | 132; 10 | 33 | 13.6 |
| 2 GB | 17.0 | 112; 13 | 45 | **25.6** |
| The same twice more, for 20 s | 17.2 and 18.0 | 128; 13 and 146; 14 | 45 and 49 | **21.6 and 22.8** |
| Then without `--history`: the old names, and warm riders | 17.7 | 100; 14 | 49 | 15.5 |

So most of the cost comes from the rows being there. The names and the cold riders together add about 40%; they were not measured apart. A cold wallet costs a read even on an empty store, and a short run has more
first visits: over 20 s, with 48 MiB and 30,000 riders, the empty store made 1.2 read calls a booking, and 1.1 with the old names.

**A wrong guess: that any pair of sizes in the right ratio would do.** The first try was 1.5 GB with 48 MiB, which is 33 GB divided by 22. Three runs gave only 3.7 to 3.8, with 9 or 10 unfiltered runs and 34 MiB of index
on disk. The figure seems to follow the number of runs whose index is on disk, and not the bytes: one large run costs a lookup one read, however large it is. Also, a quarter of the index budget is kept for runs under 256 MiB, and that limit does not
shrink with `memory`. So in a small store nearly every run counts as small. The limit was left alone, because scaling it would change the product for the sake of its benchmark, and because index memory is to be granted
in another way. **Compare versions at several sizes,** and take a small store for a rehearsal, not for a prediction.

## Cold riders

The audit must know each account's opening balance, and a rider must not be in any cache when the sale opens.

| Option | Why not |
| --- | --- |
| Fresh riders for each run, as before | Only the first run's lie beneath the history. |
| One set for all runs, whose balances are read before the sale | The reading warms them. |
| One set, with a ledger of closing balances | An interrupted run spoils the ledger. And each sale warms the riders of the next, so that repeated runs differ. |
| A fixed stock of sets beneath the history | It runs out during a search for the highest rate. |
| **Each run loads the set of the run four ahead** | Chosen. None of the others was built. |

Runs take consecutive names from a counter in the database. The first five find their riders beneath the history, and later ones beneath four sales. The audit is unchanged, an interrupted sale only wastes its set, and a
run loads no more than it used to. The price is five sets of accounts in place of one. A later run's riders are in younger runs of the store than the first's, and riders that a larger `--riders` adds are warm for a run.

## Going on after an interruption

Each train has a mark, which counts its past bookings. A batch of 500 has some of every train, so that each table spans all trains as after real sales. A shard's marks are written after every 64 batches, so an
interruption repeats at most 8 MB. A mark for each shard would be wrong once slots move, and one for the cluster, like the archive's, would repeat hours. A booking's contents follow from its tag and number alone,
so the audit can check any of them, whatever the seed.

## Counting reads

The store counts each read of a table in one shared counter, next to a system call that costs far more. `/proc/self/io` would need no code, but it also counts pipes, sockets and the log, and only on Linux.
The report divides by the bookings with a key on that shard, and has a figure for each replica, because a follower that has copied a snapshot can read much more than its peer.

## Tokens and reboots

Only a transaction makes a token, so `--tokens` commits one for each. It adds to a counter of its train, whose TTL is that of the first token. Later runs load the difference, and begin again once it has expired.

The three reboots drop a node's files from the page cache, and erase its seal. `skein fault reboot` still keeps the cache, since many tests of recovery use it and have no need to be slower.

Both were tried only at a small size. With 100 MB of history and 360,000 tokens, one replica committed again 0.8 s after `shard-reboot`. Its cached files went from 152 MB before that run to 80 after it.

## Not built

- **A bound on the page cache** came later, as `--cache`. These read calls were all served from the cache. It drops each table once for every so many bytes that the node reads or writes, which needs no root and
  no count of cached pages. That is harsher than the kernel's own choice, so a memory cgroup is the better tool where one can be had. With a bound of 100 MB and 400 MB of history, 70 MB were cached at most, and about 30 during the sale.
- **A slow volume.**
- **Tokens that expire during the sale.** A token is kept for an hour after its outcome, so a client cannot age one. `--tokens` loads their number, with shorter saved replies than a booking's.

## Using it

These details were in [the manual](../docs/benchmark.md#a-full-store), and hold for 0.4.0.

- **The size** counts names and values, over all shards together. They share it equally, or with `--history-shards busiest` one holds it all. `--seed` decides which.
- **Later runs load only what is missing,** also after an interruption. Give them the same `--history`, and run one at a time.
- **Keys are named as in an application,** with the run's name at the end. Without `--history` it comes first, so the store cannot tell seats from wallets. To compare with an empty store, give `--history 0` and the same `--riders`.
- **Riders are cold.** Each run has fresh accounts, which were loaded four runs earlier, or beneath the history. By default a shard has one rider for each 50 kB of a full shard's history.
- **`--tokens 1h`** adds the tokens that an hour at the rate would have left. They are all new, so none expires during the sale. Later runs reuse them while they are kept.
- **`--fault follower-reboot`, `shard-reboot` and `rolling-reboot`** restart nodes without their page cache and their seals. They need Linux, as `--cache` does.
- **The audit** also reads back about 2,000 past bookings of each shard.
- **[`skein-grow`](../testing/grow/src/main.rs)** writes a history several times faster, into stopped nodes.

`--archive` adds 4 KiB blobs instead, which are too few to slow a lookup.

Every report has the p99 of each minute, and a line for each store of the busiest shard. The JSON has all nodes under `stores`.

| Figure | Meaning | In `/metrics` |
| --- | --- | --- |
| Read calls a booking | Reads of tables, cached or not, for each committed booking with a key on that shard. Compactions' reads count too. | `skein_store_read_calls_total` |
| Keys | Rows in tables, with the former versions that no compaction has dropped yet | `skein_store_keys` |
| Runs | Sorted runs of those rows. A lookup asks each that shares no filter. | `skein_store_runs`, `skein_store_unfiltered_runs` |
| Index on disk | Hash indexes that are not in memory. Finding a key there costs one more read call. | `skein_store_index_on_disk_bytes` |
