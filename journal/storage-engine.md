# The storage engine

Status: current. Tables have since got [compression](space.md) and [parity](parity.md).

**Problem.** A booking may cost 200 µs of server CPU in all, and each of three replicas does six reads and six
writes for it. Four of the reads are of keys that were not touched lately. The event loop reads the store, so a read
must never wait for a flush. And after a crash the store must be exactly at a checkpoint, with no log of its own.

The plan was to use an existing engine, and the first store did. It was replaced because of the figures below. It was later
[compared again](engine-comparison.md), in whole nodes and with twenty times the keys.

All of them come from `crates/storage/examples/load`, on a 32-core virtual machine that was **busy with other work**
(load average 15 to 45). Rows of one table ran at the same time unless it says otherwise, and only they should be
compared. CPU includes flushes, merges and the benchmark's own making of keys and values. Each figure is one run.

## Whole engines

One replica, 5 million riders, 18,750 bookings a second for 30 s, a checkpoint for every 32 MB of log, no
write-ahead log, 12-bit Bloom filters held in memory, a 512 MB block cache. The rivals are in `74dff75`.

| Engine | CPU a booking | Slowest batch of 50 | Written while loading |
| --- | --- | --- | --- |
| RocksDB 11.8, leveled | 49 µs | 9 ms | 1,132 MB |
| RocksDB 11.8, universal | 53 µs | 40 ms | 701 MB |
| `lsm-tree` 3.1 (fjall's), its own memtable | 53 µs | 202 ms | 1,129 MB |
| `lsm-tree`, ingesting from a hash map | 39 µs | 221 ms | 1,004 MB |
| `lsm-tree`'s table files under our memtable and merges (`f1df315`) | 38 µs | 72 ms | 525 MB |

Three replicas of the best of them take 114 of the 200 µs. Two things in `lsm-tree`'s source also spoke against using
it whole. It syncs files while holding the lock that every read takes, which would explain the 200 ms. And it does not
check its list of tables against a checksum when it starts.

## Tables of our own

A profile of the last row showed hardly any computing. It was cache misses, one after another, at about 400 ns each on
this machine: in each run's Bloom filter, then in the block cache, the index and the block. So a table now has one
structure for all of that, the *locator*: a cache line holds 16-bit tags of up to fifteen keys, and their blocks. A lookup
loads that line for all runs at once, and then reads one 1 KiB block. There is no block cache but the system's.

At 30,000 bookings a second for 25 s; each row adds to the one above:

| | CPU a booking | Peak memory |
| --- | --- | --- |
| `lsm-tree`'s tables | 36.8 µs | 734 MiB |
| Our tables (**chosen**) | 19.0 µs | 393 MiB |
| Also loading each locator's next line | 19.0 µs | 426 MiB |
| 8 stripes of memory instead of 32, a row cache of 1 MiB instead of 8 | 18.8 µs | 415 MiB |
| Our own hash index instead of hashbrown (`4bfc324`, removed in `e125f77`) | 18.5 µs | 437 MiB |
| Blocks of 400 bytes | 17.8 µs | 422 MiB |

The first step saves 53 µs a booking over three replicas, for about 550 lines. The others were not worth keeping; small
blocks would more than double the number of open files. I had expected the memtable's index to matter, and it did not.

The price: a locator takes 6 bytes a key where a filter takes 1.5, rows are not compressed (648 MB written while
loading, against 525), and the format has not had years of other people's use. Locators that do not fit in the memory
budget are read from the file, a line at a time.

Alone, one replica held 50,000 bookings a second with its log at 22 µs each; its slowest batch took 13 ms. Looking a
key up again takes 117 ns, and 70 ns if it is absent. A fresh node's storage takes 0.7 MB of memory, two sleeping threads
and 268 KiB of disk.

## Data that is not in memory

4 GiB of archive and 667,000 riders; 6,000 bookings and 1,000 archive reads a second for 20 s, on one thread. Memory was
not limited. Instead all the store's files were dropped from the page cache every 10 s, the wallets' too. These ran one
after another. Only the first and third held the full rate; the others made 85 to 98% of it.

| Engine | CPU a booking | Batch of 50: p99, slowest | Archive read: p99 |
| --- | --- | --- | --- |
| Ours | 28 µs | 17 ms, 37 ms | 1.2 ms |
| Ours, again, with a large merge left over from loading | 70 µs | 39 ms, 1,360 ms | 1.5 ms |
| Ours, again | 35 µs | 16 ms, 22 ms | 0.9 ms |
| `lsm-tree`, ingesting, still merging | 175 µs | 83 ms, 1,210 ms | 3.5 ms |
| RocksDB, universal | 94 µs | 23 ms, 65 ms | 2.1 ms |

I did not find the cause of the 1,360 ms. With 4.4 GB the store opened in 65 ms, and was copied to another on the same
disk at 210 MB/s. [Whole nodes](more-data-than-memory.md) have since been run with 15 GB.

## Smaller decisions

- **Tiers, not levels.** Keys are scattered over slots, so each flush overlaps everything. One more run costs a read one
  more cache line, and one more rewrite costs the disk that the log needs.
- **The order of keys** is slot, family, hash. I first left out the family. That would have put each wallet between two
  archive records of 4 KiB, so that caching the wallets took a page for each.
- **Tokens have runs of their own**, which are merged once half of their records are dead. Going by a run's latest
  deadline instead would let one client with a wrong clock keep the whole run.
- **Reusing the memtable's memory.** Allocating the next one at a checkpoint took 40 to 90 ms of CPU with 24 replicas,
  under the readers' locks, apparently in page faults. With reuse no checkpoint showed among the slow batches' CPU time.

## Do the tests notice?

I broke eight rules on purpose, one at a time: about merging, filling the cache, installing a snapshot and reusing log
segments. Seven were caught. The eighth, a merge that reads keys which its input had given up, now has its own test.
