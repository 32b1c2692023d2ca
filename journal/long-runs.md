# Stalls of the disk in long runs

Status: current.

**Problem.** Ten minutes of 8 × 3 at 85,000 bookings a second held, with a p99 of 34 ms. But its tail had about twenty bursts of 60 to
470 ms, and in nearly all of them the one virtual disk held up the saves of all 24 nodes at once, for up to 335 ms. It was taking 300 to
650 MiB/s of writes and up to 380 MiB/s of discards (ext4, no journal, `discard`).

## Two clocks

The first guess was that a stall is a burst of discards. The disk's counters say otherwise: one stall of 194 ms fell in a second with less
than 1 MiB of them, and the four seconds with the most, 800 MiB or more, were not stalled. The stalls' times say more.

- **The long ones come 35 to 37 s apart**, or a multiple of that: at 327, 363, 398, 433, 469 and 576 s, for instance. That is the period of
  Linux's write-back with its default settings. This machine's own is ten minutes, so it is probably the host's. We cannot see the host.
- **Short ones, of 30 to 70 ms, keep to a grid of 40 s**, whose phase stayed the same from one cluster to the next. They are not ours.

## An imitation

A scratch program had 24 logs save 16 KiB every 2 ms, and 24 writers write files of 20 to 70 MiB at 450 MiB/s in all. The phases
followed one another on a disk that was otherwise nearly idle. *Lost* is the time that one log spent in saves of over 30 ms.

| The files are | Time | Stalls over 50 ms | Longest | Lost |
| --- | --- | --- | --- | --- |
| Not written at all | 75 s | 0 | | 0 |
| Removed and made anew | 110 + 75 s | 4 | 138 ms | 494 ms |
| Written over | 75 + 75 s | 1, a second after the removing ended | 133 ms | 132 ms |
| Written over, but a quarter are new and kept | 75 s | 0 | 34 ms | 10 ms |
| All new, and never removed | 72 s | 1, a series over 3.7 s | 108 ms | 1,651 ms |

So the disk stalls without any discard, and hardly when as much is written over old blocks. What costs seems to be *new* blocks, and
a discard makes an old block new again. That is why pacing the removals was not tried. Nor was merging less, which every read would pay for.

## Writing over dead tables

A dead table's file is now kept as a *spare*, and a flush or a merge writes over the one that is nearest in size (`store/table/spares.rs`).
Real nodes, 8 × 3 at 80,000 bookings a second for 270 s, in this order:

| | Discards | Stalls over 30 ms, over 50 | Longest | Lost | On disk at the end | CPU a booking | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Spares | 8 MiB/s | 5, 3 | 214 ms | 439 ms | 29.0 GiB | 162 µs | 54 ms |
| Before | 148 MiB/s | 9, 5 | 222 ms | 832 ms | 26.9 GiB | 167 µs | 62 ms |
| Spares | 8 MiB/s | 3, 1 | 96 ms | 119 ms | 29.3 GiB | 167 µs | 48 ms |
| Before | 151 MiB/s | 9, 2 | 132 ms | 484 ms | 27.1 GiB | 151 µs | 222 ms |

All four wrote about 400 MiB/s and read nothing, and their audits were clean. **None held**: they had 20 cores of a machine that was busy
with other work, and in the first and the last a compiler ran on some of those for two minutes. That is where the last one's p99 comes from, so
the last two columns say little. The spares were an earlier form, without the salt and the look at free space that are described below.

**The stalls are about halved, not gone**, and two pairs of runs are thin evidence for the size of the gain. A store that grows needs new
blocks whatever it does, here 100 MiB/s in all, and stalls of 214 and 159 ms still came 35.6 s apart.

The ten minutes at 85,000 were later run once more on the same machine, with spares (2f4745d). The p99 was 26 ms instead of 34 and the longest wait 181 instead of 557, and 13 tenths of a second had a
p99 over 50 ms, against 79. The two runs were over two hours apart, so some of that may be the machine. On [another](past-runs.md#ten-minutes), whose host withheld much, no such run has held.

## What keeps it safe

- **Room.** A node has at most 512 MiB of spares, each for a minute at most, and none while its disk has less than 2 GiB free.
- **A spare keeps its name.** So there is no rename that a crash could leave half done. At the next start it is a stray, and is removed.
- **A file that a snapshot still reads is not dead**, and one with a second link is never written over.
- **Each table has a salt in its checksums.** Tables of like rows have their blocks at the same offsets. Had a disk lost a write, the
  dead table's block would have passed for the new one's, and old values been served. This made the format 3.

## The stall near 520 s

One run of ten minutes had refused bookings from 523.9 to 526.7 s, and the store was the suspect. Flushes, compactions, write stalls and slow applies are now logged at debug level, and the run was made twice more with each thread's time sampled every second.
**That stall did not come again, so it is not explained.** The runs do show this:

- **It is unlikely to be a flush or a compaction as such.** The busiest shard flushes 24 MB every 1.6 s, in 0.4 s. Each of its replicas compacts about 900 MB every 100 to 150 s, in 16 to 25 s. No write stall reached 40 ms. The leader's fourth
  compaction does end at 521 and 524 s in the two runs, but nothing happened then, nor at the end of the other three.
- **The busiest leader's event loop has little room.** It takes about three quarters of a core throughout. In the second run that shard alone had bursts with a p99 of 0.5 to 1 s, at 108, 146 and 497 s, while its leader was not compacting. In the worst the loop
  reached 97% of a core, its time in the kernel rose from 13% to 40%, and one turn took 50 ms. That has the shape of the old stall. What the kernel was doing is not known. The second run had the [short interval](idle-shards.md#a-third-interval-for-busy-shards) that was not kept.
- **A follower's applier gets slower as the store ages:** from 39% of a core to 82% in the first run, and from 36% to between 65% and 95% in the second. That fits the old run's lag in applying. In a profile of the store alone, the part that grew most was the first
  touch of each run's hash index. Every compaction adds a run without a filter, up to 16 of them, and every lookup visits them all. **At 25,000 bookings a second on one shard, the applier may not keep up much beyond ten minutes.** A smaller `GROWTH_WITH_FILTERS` would
  bound that, for more bytes written. It was not tried.

The first run lost 230,241 bookings between 89 and 120 s, while the host withheld 8 to 10 of the 32 cores and the leader's low-priority client threads took up to 116 ms a turn. Those threads no longer have a low priority.
