# Space, and bytes written

Status: current, and continued by [Halving the bytes written](bytes-written.md) and [A smaller log](smaller-log.md).

**Problem.** Merges went by the sizes of runs alone. So overwrites could take three times the live data, and deletes, which are small, gave nothing back. Nothing was compressed.

## Measuring garbage

The usual cure is to merge everything whenever the newer runs reach some share of the oldest. For 1.5 times the live data that rewrites a store that only grows, as the bookings' does, four or five times more, and it still misses deletes. So the store
looks instead: after a flush or a merge, at most once a second, it picks 512 bytes on disk and sees whether their rows are alive ([`garbage.rs`](../crates/storage/src/store/garbage.rs)). It merges at a fifth, or when idle at a twentieth of deleted rows. That replaced two
older rules, one for tokens and one for large runs. An idle shard also makes a checkpoint after 10 s, or its last deletes would stay in memory.

`scripts/space`, one replica with 2,000 MB of live data on a four-core virtual machine, one run each. The limit is 1.5 times that and 500 MB, or 3,500. In MB:

| | Values, overwritten at | Most for the store | With log and reserve | Half deleted, after 60 s | All expired, after 60 s |
| --- | --- | --- | --- | --- | --- |
| Before | 4 KiB, 70 MB/s | 6,590 | 6,904 | 2,611 | 2,534 |
| Measuring | 4 KiB, 80 MB/s | 3,698 | 4,012 | 1,010 | 0 |
| | 100 bytes, 18 MB/s | 3,461 | 3,697 | 1,137 | 0 |
| Also smaller tables, and faster merges (`fbc13a5`) | 4 KiB, 73 MB/s | 2,969 | 3,255 | 1,010 | 0 |
| | 4 KiB, 20 MB/s | 2,857 | 3,125 | 1,010 | not run |
| | 100 bytes, 22 MB/s | 3,111 | 3,368 | 1,192 | not run |
| [With far fewer merges](bytes-written.md) (**now**), on eight overloaded cores | 4 KiB, 21 MB/s | 2,883 | 3,126 | 1,010 | 0 |
| | The same with tables of 4 MiB, 57 MB/s | 3,055 | 3,299 | 1,010 | 0 |
| | 100 bytes, 13 MB/s | 3,169 | 3,453 | 1,271; 1,139 after 90 s | 0 |
| The code before that, on the same cores | 100 bytes, 11 MB/s | 3,087 | 3,376 | 1,194 | not noted |

I had worked out 1.33 times for the second row, taking a merge to free its inputs as it goes. But it frees them a table at a time, and a small run was one table, which stayed to the end. So runs are now cut into up to 32 tables, of 16 MiB or more at first and of 2 MiB now, and
a merge for garbage may go at eight times the rate of writes instead of three.

Nothing slows writers down if a disk cannot merge that fast, so the bound is not a guarantee, and with small values it is met by only 50 MB. It was not tried with more than 2 GB. While a replica is down, its peers make no idle checkpoint beyond the first, so as to keep the log for it, unless they have [sent a snapshot](bugs/idle-peers-snapshot-is-too-old.md).

## Compression

Each block of a table and each frame of the log is compressed with LZ4, if that saves a sixteenth. In a test, a value of 105 kB that repeats one phrase takes under 2 kB. A booking's record is random bytes on purpose, so there only the keys shrink.

## Bytes written

**The goal was half, and compression made it 19% less.** [Filters that many runs share](bytes-written.md) did the rest, later. This is how it stood before them.

4 × 3 on three eight-core virtual machines, 40,000 bookings a second for 270 s, which for each shard is the rate of [the long runs](long-runs.md). One run each on the same machines, with clean audits. The bytes are the
nodes' own counts over all three replicas, the loading of the riders included.

| For each booking | Log | All else | Together | Left on disk | CPU | p99 | Withheld by the hosts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (`acff0b4`) | 2,280 | 3,770 | 6,050 | 1,470 | 181 µs | 40 ms | 520 s |
| Compressed (`fbc13a5`) | 1,450 | 3,460 | 4,910 | 1,160 | 192 µs | 44 ms | 380 s |
| Runs merged at 12 times their size instead of 6 (not kept) | 1,440 | 2,750 | 4,190 | 1,170 | 200 µs | 73 ms: not held | 580 s |

Three copies of the log and three of the store come to 2,600 bytes with no merge at all, 1,200 of them the random record. Half of the old figure, 3,025, leaves room to rewrite a third of the data once, and the merges rewrite all of it twice. Merging
less makes every lookup ask more runs. Some merges are now for garbage, too, because a fifth of what a booking writes is overwritten accounts. I thought that keeping large values out of merges could come close. It would not have.

The CPU for a booking rose by 6% in this one pair of runs. I put that down to compression, and did not profile it.
