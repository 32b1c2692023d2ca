# Cheaper appliers, which still reach their own verdicts

Status: current.

**Problem.** At 8 × 3 and 120,000 bookings a second, the three appliers of a shard took 34 of the servers' 165 µs for a booking, or 27.6 with longer turns. Each decoded a part into owned steps, ran the
general executor, and took a lock and a few cache misses for every lookup and every write. The aim was 17.

**They now take 17.7 µs.** Consecutive parts that only test, set and add are [replayed together](../crates/data/src/execute/plain.rs), straight from the log's bytes. No format has changed.

## Options

| | Gain, µs | Verdict |
| --- | --- | --- |
| Followers take the leader's sums, and read nothing ([patch](patches/followers-take-sums.patch)) | 13 of 34, and 10 on another machine | Rejected. Each replica is to certify, and a leader's damaged value would replace its followers' sound ones. It needs a new format, costs the leaders' loops 2 to 6%, and leaves a new leader's caches cold. |
| **Runs of plain parts** | **9.0 of 27.6** | Chosen |
| **The leader's applier takes its own loop's verdict** | **0.9** | Chosen. It reads only the counters. |
| **A follower's applier wakes for 768 deliveries, not 192** | **1.1; 1.1; 0.8**, at 90,000 a second | Chosen, and not in the figures below. It still wakes every 32 ms, and at once for an election. A leader's would save 0.4, and keep more in its overlay. |
| The leader's loop hands over its writes | At most 1.5 more (estimate) | Not built. The overlay keeps them, so the loop would copy six records, and the busiest loop caps the cluster. |
| A follower's parts stay in their block, and are not copied ([patch](patches/parts-in-their-blocks.patch)) | None: its loops took 14.9 and 14.7 with the copy, and 14.3 to 15.2 without | Rejected |
| Huge pages | None in the loop below | Rejected again |

## How a run works

- It reads up to 32 parts by hand. Each distinct key gets one place, so a train's fare and its count are looked up once. A value that is set stays a slice of the log.
- The store [takes those keys](../crates/storage/src/store/memtable/batch.rs) stripe by stripe: all indexes, then all rows, then the filters of those that are not in memory. Each pass takes each lock once.
- Conditions, adds, tokens and the settling of verdicts use the executor's own functions. So only the layout of a step is stated twice.
- Every version of a row is still written, under its own sequence number. Keeping only a hot key's last one would have broken [repairs](repair.md), since replicas cut their runs in different places.
- A run knows only the usual ending. At a contradiction, a large or damaged record, or a key that is due, it stops, and the general path takes over. So mismatches and repairs have one implementation.

A script's run is plain too, if it only reads short strings besides. While the shard records its changes, for a feed or a backup that follows, every part takes the general path.

A leader skips its store's second check only for what it has logged itself, and only until its data has once contradicted a vote. After a restart it checks everything.

## Measured

A plain release build on 32 quiet cores, with fixed turns of 0.7 ms and rounds of 5.6. The phases took turns within each of three runs of 40 s, whose audits were clean. Figures are µs for a booking.
The first run was on a slower stretch of the machine, and missed the bound. The last two rows are the means of all phases that had those settings.

| | Leaders' appliers | Followers' appliers |
| --- | --- | --- |
| Before | 9.3; 7.9; 7.8 | 23.3; 19.7; 19.7 |
| Runs of up to 256 parts | 5.5; 4.7; 4.8 | 17.3; 14.4; 14.6 |
| Runs of up to 32, and the leader checks again | 5.7; 5.2; 5.2 | 15.6; 13.7; 13.8 |
| **Runs of up to 32** | **4.9; 4.3; 4.3** | **15.1; 13.3; 13.4** |

The median wait fell by about 0.5 ms. The first phases of a cycle also came first after the warm-up, which flatters the later ones by up to 0.8 µs.

## Wrong guesses

**I took longer runs for better,** and even joined jobs to make them longer. One applier alone, on a crowded machine and with its caches flushed between batches, took these ns for a booking:

| One by one | Runs of 192 | 96 | 48 | 24 | 48, on a leader |
| --- | --- | --- | --- | --- | --- |
| 6,290 | 5,990 | 5,070 | 4,490 | 4,330 | 3,780 |

A long run's own tables are cold after a sleep, and the lines that it has read are gone again when it writes. Runs of 12 were no worse than 32 there.

[An earlier entry](flat-path.md) put a decoder by hand at 1 µs for each replica at most. Together with the batched store it gave three times that. I did not measure the two apart.

## What is left

A follower takes 6.7 µs for a booking. About a fifth is the first read of each account from a table. Most of the rest is some 40 cache lines of indexes, filters and rows, in three separate maps. At the 12 ns
that a prefetched line costs at best, those would take 0.5 µs. One index for the row cache and the memtable would save about a third of the lines.

## Checks

In every seed the simulator compares each run with a replay one by one. It also delivers each part a second time, where a run must stop wherever a replay does. Seeds with `--storage` run the real applier.
A directed test takes a key from a follower, and from a new leader, which must then stop at the vote.
