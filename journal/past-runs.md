# Runs of the benchmark before 0.1.0

Status: a record of measurements.

These are the measurements of builds before 4ed77cb2, with the worse runs too. [The manual](../docs/performance.md) has the current figures. The charts and their data are in [`data`](data), and `scripts/plot` draws them.

**The comparison under [Peers](#peers) flatters Skein,** because its PostgreSQL commits each booking by itself. PostgreSQL 18 was later run with each train routed to one of 16 connections, which commits all waiting bookings
in one statement. It held 42,000 to 58,000 a second, at 180 to 226 µs each, where 8 × 3 at 4ed77cb2 held 79,000 to 94,000 as a script. `skein-peers` cannot repeat that yet, so the manual shows no comparison.

The measure is **bookings committed a second**, at the highest offered rate at which, for 60 s, 99% of all bookings and 99% of the
cross-shard ones are answered within 50 ms. Such a rate *holds*. About 4% of the bookings are declined, and do not count.
[The benchmark](../docs/benchmark.md) describes the traffic and the audit. Every run on this page had a clean audit. Waits are in milliseconds.

The target is 150,000 a second on 60 shards × 3 replicas, on 180 servers, with 40 million riders and 2 TB. **It has not been met.** [On 180 servers with 900 GB](#the-target-on-180-servers),
that rate is committed with a cross-shard p99 of 45 to 91 ms, and held in one run of eight.

This table is of earlier code: the baseline is af4488e, and the later figures are of 2f4745d or a commit near it. The sections say which commit each figure is of.

| | Baseline | Later | Aim | CPU for a booking, µs: baseline, later |
| --- | --- | --- | --- | --- |
| 8 × 3, one machine | 4,120 | **105,700**; 115,300 in three runs of six | 100,000 | 1,860, **138** |
| 60 × 3, one machine | 3,160 | **67,200** | 40,000 | 3,490, **312** |
| 60 × 3, 45 machines | not run | **124,900** with the kill and the pause; 144,100 without a fault and with one kill of two | 150,000 | 416; 355 |

Never run: 2 TB, and 33 GB on one replica (20 GB). The
[baseline](baseline.md) is the first working version, with total order. It was measured on machine A, and the first two rows on machine I.

## After the fixes for correctness

499dc03 and 8c9a881 in turn at 8 × 3, three times each for 30 to 40 s, on a machine like A. [The journal](cost-of-the-fixes.md) has the commands and more figures.

| | Build | Median | Cross-shard p99 | CPU, µs | Commits again |
| --- | --- | --- | --- | --- | --- |
| 60,000 a second | 499dc03 | 20.6, 19.8, 20.1 | 45, 30, 51 | 216, 205, 206 | |
| | 8c9a881 | 20.6, 20.9, 21.0 | 34, 32, 35 | 211, 210, 212 | |
| The same, with a paused leader | 499dc03 | 20.1, 19.3, 20.4 | 50, 30, 38 | 207, 203, 206 | 85, 77, 86 |
| | 8c9a881 | 20.4, 20.8, 26.6 | 34, 35, 712 | 208, 206, 229 | 85, 89, 115 |
| 100,000 a second | 499dc03 | 25.9, 24.3, 26.8 | 458, 744, 176 | 169, 162, 169 | |
| | 8c9a881 | 24.1, 26.9, 36.1 | 113, 940, no answer | 160, 171, 194 | |

The host withheld 35 s of processor time from the third runs of 8c9a881, and under 2 s from the others. **Neither build holds 100,000 a second there.**
3b40752, which has more fixes, [held 60,000 in six runs of six](cost-of-the-fixes.md#again-after-the-last-fixes), with a cross-shard p99 of 32 to 35 ms, and 3 to 4% more CPU than 499dc03 beside it.
866422c, which also [dates transactions](dating.md) and is still not the final code, [held it in four runs of six](cost-of-the-fixes.md#again-with-the-dates) and 499dc03 in two, on a machine whose speed varied. It took 1 to 5% more CPU.
a265909, after which only bootstrap and one check of stalled connections changed, [held it in three runs of six](cost-of-the-fixes.md#again-on-the-last-code), as did 499dc03 beside it. It took up to 5% more CPU in the median.

At eaf7099, 60 × 3 and 999 nodes each ran once through a leader's death on one machine, with clean audits. The 999 held 2,000 a second. 60 × 3 did not hold 20,000, with a cross-shard p99 of 444.
[At ec523ab](promise-check-earlier.md) they held 500 and 3,000 a second for 15 s through a leader's death, again with clean audits.

## The machines

All are virtual, on hosts shared with strangers, and their speed changes from hour to hour. On one machine the load generator shares the
cores, all logs share one disk, 1 ms is added to every link, and the data is one rider for every four bookings, with no archive.

| | Cores | Memory | A sync | Used for |
| --- | --- | --- | --- | --- |
| A | 32, AMD EPYC | 125 GiB | 0.7 to 1.1 ms under load | The baseline, the peers, some runs of 8 × 3. Its host at times took a third of the cores. |
| I | 32, Intel Xeon | 125 GiB | 0.8 ms at 8 × 3, 2 ms at 60 × 3 | The rest |
| Many | 45 × 8, AMD EPYC | 32 GiB each | 0.4 ms | The target; a round trip takes 2.1 ms, and nothing is added |

## The target, on 180 servers

60 × 3 on 180 virtual machines with two cores and 8 GiB each, and 16 of four cores for the load generators. No machine was left out. A round trip takes about 2 ms and a sync 0.3 to 0.4. Each run
offered 157,000 a second for 60 s to 40 million new riders, and committed 150,700 to 150,900. The archive was 900 GB, or 15 GB on each replica's disk of 24. A killed leader was restarted 15 s later.
These are all the runs, in their order. Steal is the cores that the host withheld from the worst server, and from the worst generator; the median server lost 0.02 to 0.09.

| Build | Style | Fault | Median | p99 | Cross-shard | Bystanders | Commits again | CPU, µs | Leader transfers | Steal | Holds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bcd9f09, no archive | standard | | 14.7 | 73.4 | 81.5 | | | 331 | 163 | 0.7, 1.1 | no |
| | standard | kill | 13.6 | 53.3 | 59.5 | 46.4 | 68 | 331 | 147 | 0.7, 1.2 | no |
| 33f7008, no archive | standard | | 13.9 | 46.3 | 52.7 | | | 357 | 177 | 0.9, 1.1 | no |
| 33f7008 | standard | kill | 13.6 | 52.8 | 59.4 | 46.5 | 68 | 415 | 162 | 0.5, 1.0 | no |
| | standard | pause | 12.4 | 43.8 | 49.3 | 40.7 | 99 | 377 | 139 | 0.5, 0.8 | no (1) |
| | standard | | 12.3 | 48.2 | 53.3 | | | 377 | 125 | ?, 0.9 | no |
| | script | pause | 6.4 | 29.2 | 34.2 | 30.2 | 64 | 388 | 93 | 0.4, 0.5 | **yes** |
| | standard | kill | 12.4 | 56.0 | 61.6 | 42.2 | 115 | 372 | 126 | 0.3, 1.0 | no |
| | standard | two paused (2) | 12.4 | 53.0 | 62.1 | 43.5 | 5,026 | 383 | 154 | 0.7, 1.0 | no |
| | standard | | 11.2 | 39.7 | 45.0 | | | 382 | 127 | ?, 0.4 | **yes** |
| | standard | kill | 11.8 | 87.0 | 90.9 | 43.6 | 150 | 380 | 139 | 0.7, 1.3 | no |
| | standard | pause | 11.5 | 61.2 | 66.6 | 39.7 | 170 | 379 | 121 | 0.9, 0.6 | no |
| | script | kill | 6.5 | 40.1 | 46.9 | 25.3 | 77 | 399 | 104 | 0.6, 0.2 | no (1) |

1. It kept the bounds over the whole minute and after its fault. It missed only the benchmark's further rule, which judges the 5 s after each voluntary transfer of leadership like a failover.
2. By mistake the successor was paused too, so the shard had no majority for 5 s. 37,265 bookings were refused, and 150,172 a second committed.

Every fault but that one kept the bystanders within 50 ms and the affected within 2 s, though bystanders had 52.3 ms after one restart. The misses are outside the faults.
33f7008 is before the last changes to batching. [The journal](passive-leaders.md#the-result) says what is known of the tail.
The later runs had passive leaders, which have since been [deleted](bugs/acknowledged-write-stays-locked-on-a-healthy-shard.md), so expect a longer tail now.

## One machine, after the move to fixed threads

bcd9f09 and 4690989 in turn on a machine like A, for 10 to 15 s each. Its host withheld 2 to 5 cores throughout, and **no run of either held**.

| | Build | Median | Cross-shard p99 | CPU, µs |
| --- | --- | --- | --- | --- |
| 8 × 3 at 115,000 | bcd9f09 | 36, 28, 29 | 795, 57, 61 | 164, 153, 153 |
| | 4690989 | 36, 38, 45 | 72, 140, 931 | 141, 141, 144 |
| 8 × 3 at 52,200, 3 ms | bcd9f09 | 36, 35, 36 | 78, 76, 79 | 188, 183, 191 |
| | 4690989 | 39, 39, 38 | 53, 53, 51 | 203, 204, 205 |
| 60 × 3 at 60,000 | bcd9f09 | 241, 64, 5,590 | 3,557, 573, 13,444 | 445, 382, 853 |
| | 4690989 | 55, 60, 66 | 204, 347, 252 | 365, 368, 361 |
| 60 × 3 at 20,000, one request on each connection, a pause | bcd9f09 | 34; the generator ran out of sockets twice | 770 | 992 |
| | 4690989 | 38, 40, 43 | 329, 1,447, 1,286 | 929, 937, 925 |

**8 × 3 has become slower near its peak.** On a second machine, at 110,000, bcd9f09 had a median of 16 to 18 and a cross-shard p99 of 30 to 36 in four runs. The new code had 21 to 23 and, in three runs, 67 to 73. With the cluster kept off the core that takes
the disk's interrupts (`taskset`), the three runs in between had 36 to 37. The node used to do that itself ([journal](one-way-to-run.md#afterwards)).

## Scripts

A booking can also be sent as one script (`--client script`), which takes one round trip. [The journal](scripts.md) has the design.
These are earlier runs of the target: 60 × 3 on 45 machines, five more for the generators, 40 million riders and no archive. No machine was left out.
Two clusters were used. Their hosts withheld 0.17 and 0.3 of a core from the median machine, and 3.2 and 1.5 from the worst.

| Cluster, build | Style | Committed a second | Fault | Median | p99 | Cross-shard | CPU, µs | Holds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 0c5aa22 | script | 150,830 | | 9.2 | 23.1 | 26.9 | 380 | yes |
| | script | 150,830 | pause | 9.7 | 25.4 | 29.1 | 381 | yes |
| | script, 30 s | 301,659 | | 16.8 | 44.6 | 53.1 | | no |
| | standard, 30 s | 150,830 | | 19.5 | 48.7 | 54.5 | 364 | no |
| 2, 95cd975 | script | 150,830 | | 12.3 | 34.7 | 40.8 | 388 | yes |
| | script | 150,830 | | 10.3 | 26.3 | 30.5 | 373 | yes |
| | script | 150,830 | kill | 12.2 | 36.6 | 42.5 | | no: handovers |
| | script | 150,830 | kill | 12.7 | 41.7 | 47.3 | | no: handovers, and 53.4 after the restart |
| | script | 150,830 | kill | 10.8 | 35.3 | 41.4 | | yes |
| | script | 150,830 | pause | 13.2 | 35.7 | 40.9 | | yes |
| | script | 150,830 | pause | 13.1 | 45.7 | 51.4 | | no |
| | script | 150,830 | pause | 10.9 | 31.1 | 35.3 | | no: 53.9 between handovers |
| | script | 182,553 | | 17.7 | 52.9 | 64.0 | | no |
| | script | 220,929 | | 16.3 | 48.2 | 58.7 | | no |
| | standard | 150,830 | | 25.1 | 66.7 | 75.9 | 370 | no |

So 150,830 a second held in all three runs without a fault, in one of three with the kill, and in two of four with the pause. The aim of 40 ms for cross-shard bookings was met in four of those ten,
and never with the kill. The second cluster had 110 to 220 handovers in a run. An older build (7383dd0) did no better on it, at 11.0, 33.5 and 43.1, so we put the difference between the clusters down to their hosts.

On one machine of 32 cores, at 8 × 3 (04549f5):

| | |
| --- | --- |
| 5 ms on every link, 50,407 a second, 60 s | Held three times of three; cross-shard p99 40.9, 39.3 and 46.2 |
| 1 ms, 100,000 a second: CPU for a booking | 178 to 188 µs as a script, 161 to 169 in the standard style. **The aim of no more CPU is missed by about 10%** (2 to 4% on separate machines). |
| 1 ms, 157,000 offered | Does not hold |
| A rate limiter on one key, 10,000 a second | Held three times of three; p99 13 to 25 through all nodes, and 21 to 47 at the leader |

## What the limits and queues of b02115e cost

The figures in the first table are of 424658b or earlier. **The limits, queues and checks that have been added since cost 12 to 16% more CPU at 8 × 3, and 5% at 60 × 3.** Here are both in turn, for 10 to 12 s on a machine like A.
The host withheld 84, 12 and 8 s from the old pairs of runs, and 23, 13 and 3 from the new.

| | | Median | p99 | Cross-shard | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 8 × 3 at 100,000 | 424658b | 21, 19, 18 | 44, 29, 29 | 48, 32, 31 | 145, 140, 136 |
| | b02115e | 21, 20, 20 | 39, 35, 33 | 44, 40, 36 | 162, 163, 156 |
| 60 × 3 at 50,000 | 424658b | 135, 32, 29 | **2,485**, **79**, **67** | **2,525**, **88**, **77** | 448, 463, 460 |
| | b02115e | 38, 35, 28 | **1,061**, **239**, **78** | **1,065**, **244**, **91** | 474, 483, 488 |

## One machine

```sh
scripts/measure --shards 8 --rate 110000 --repeat 3
scripts/measure --shards 60 --rate 70000 --repeat 3
```

Every run of 60 s on machine I, of 2f4745d unless another commit is named:

| Cluster | Offered | Committed | Median | p99 | Cross-shard | CPU, µs | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 × 3 | 110,000 | 105,655 | 16, 16, 16 | 24, 25, 24 | 26, 26, 26 | 138 | three times |
| 8 × 3, 3b96679 | 110,000 | 105,655 | 17, 17, 17 | 35, 28, 28 | 41, 30, 31 | 148 | three times |
| 8 × 3 | 120,000 | 115,291 | 21, 19, 20 | 48, 40, **147** | **53**, 44, **151** | 161 | once |
| 8 × 3, 3b96679 | 120,000 | 115,291 | 19, 18, 18 | 33, 32, **98** | 37, 36, **121** | 147 | twice |
| 8 × 3, 3b96679, with TLS | 120,000 | 115,291 | 20 | 33 | 35 | 162 | yes |
| 8 × 3, 3b96679 | 130,000 | 124,887 | 20, 21 | 47, 41 | **54**, 45 | 153 | once |
| 8 × 3, bdddb4f | 130,000 | 124,767 | 20 | **167** | **170** | 147 | no |
| 8 × 3, 15ccf46 | 145,000 | 139,113 | 28 | **278** | **284** | 153 | no |
| 8 × 3, 15ccf46 | 157,000 | 145,525 | 33 | **refusals** | | 150 | no |
| 60 × 3 | 70,000 | 67,173 | 23, 21, 21 | 38, 32, 34 | 43, 35, 37 | 312 | three times |
| 60 × 3, 3b96679 | 70,000 | 67,173 | 23, 23, 23 | 40, 37, 40 | 46, 41, 46 | 330 | three times |
| 60 × 3, aa7b9d1 | 70,000 | 67,173 | 23 | 39 | 43 | 326 | yes |
| 60 × 3, aa7b9d1 | 80,000 | 76,768 | 24 | **60** | **69** | 297 | no |
| 60 × 3 | 85,000 | 81,587 | 25 | 50 | **57** | 286 | no |
| 60 × 3 | 100,000 | 95,990 | 27 | **55** | **63** | 250 | no |

The machine's speed moves these more than the commits do. So here are old and new in turn, on machine A. The last column is the processor time that the host withheld during each run, in seconds:

| | | Median | p99 | Held | Withheld |
| --- | --- | --- | --- | --- | --- |
| 110,000 for 60 s | dcf2605 | 26, 27, 27 | **109**, **84**, **94** | never | 13, 49, 31 |
| | 3b96679 | 24, 26, 20 | **54**, **65**, 34 | once | 136, 167, 4 |
| 115,000 for 30 s | 1b29872 | 21, 23, 20 | 44, 49, 33 | once; twice the cross-shard ones missed | 4, 39, 3 |
| | 2f4745d | 20, 21, 20 | 33, 40, 33 | three times | 5, 23, 4 |

On machine I that is 3,300 bookings a second for each core at 8 × 3 (7,200 for each core that the servers used), and 2,100 at 60 × 3.

**All of these figures are of the earlier, adaptive threads.** With fixed threads there are only runs of 5 s, on a machine like A
([journal](one-way-to-run.md)). In those, 8 × 3 committed at most 141,000 a second, at about 135 µs each and with refusals, and its p99
at 140,000 offered was worse than before. 60 × 3 at 80,000 had a median of 39 to 45 ms, where the old threads had 125 or more.

**What limits 8 × 3** is one thread of the busiest leader, whose shard is home to 31% of the bookings, and from about 130,000 the machine as a whole. One run of 20 s held 157,000
([the thread](hot-leader.md), [the bursts](interrupts.md), [the link thread](threads.md)).
**What limits 60 × 3** is the wake-ups and syncs of 180 processes on one machine ([packets](packets.md), [read index](polls.md)).

## Under failure

`scripts/measure --rate R --fault KIND`, **one run each** of 9 to 38 s, of 95c9e4b on a machine like A. That is slower than I, so the rates are lower than in the [earlier table](#earlier-on-machine-i), and
the two cannot be compared. Faults strike the busiest shard, and the waits are p99 in the 5 s after them. Figures in bold miss their bound.

| Case | Figure | Bound | 8 × 3 at 100,000 | 60 × 3 at 50,000 |
| --- | --- | --- | --- | --- |
| Leader killed | bystanders | 50 | 35 | 48 |
| | affected | 2,000 | 147 | 89 |
| | commits again | 100 | 93 | 80 |
| Leader paused | bystanders | 50 | 30 | **95** |
| | the same, after it resumes | 50 | 35 | **88** |
| | affected | 2,000 | 277 | 139 |
| | commits again | 250 | 196 | 117 |
| Leader cut off | bystanders | 50 | 34 | **140** |
| | commits again | 250 | 214 | 103 |
| Follower killed | everyone, whole run | 50 | 49; **52** after the kill | **96** |
| Follower paused | everyone, whole run | 50 | 48 | **83** |
| Follower wiped | everyone, whole run | 50 | 39 | **71** |
| Shard down for 30 s | bystanders | 50 | 29 | **67** |
| | new work is refused within | 1,000 | 823 | 836 |
| | bystanders, after the restart | 50 | **53** | **91** |
| | commits again, after the restart | | 514 | 234 |
| Leader paused for 200 ms, once a second | bystanders | 50 | 33 | **61** |
| Two hot counters, at 20,000 and 12,000 | commits a second | 10,000 | 19,112 | 11,538 |
| | p99 | 50 | 27 | **96** |
| | their 1,000 reads a second each | 50 | 24 | **70** |
| Twice the rate for 10 s | commits a second | 90% | 159,700 | 90,700 |
| | back under 50 after | 2,000 | 300 | **2,100** |
| Ten minutes without a fault, at [85,000](#ten-minutes) | elections | 0 | 0 | not run |

Taken as whole runs, 6 of 10 held at 8 × 3 and **none of 10 at 60 × 3**.

- At 8 × 3 all four missed narrowly: the two in bold, and the follower's pause and the surge, whose cross-shard bookings had 53 and 51 outside the event. The host withheld up to 21 s of processor time from a run.
- **At 60 × 3 this machine does not hold 50,000 even outside the faults.** There p99 was 83 to 226, the generator was 14 to 50 ms late (357 in the surge), and a sync took about 4 ms. So that column shows
  little about isolation. The host withheld at most 4 s from a run. A booking took about 495 µs of CPU, against 312 for 2f4745d on machine I at 70,000. Most of that is the machine: [in turn](#what-the-limits-and-queues-of-b02115e-cost), 424658b did not hold it either.

### Earlier, on machine I

`scripts/measure --rate R --fault KIND --repeat 3`, in runs of 10 to 54 s, of 2f4745d on machine I. Faults strike the busiest shard, and the waits are
p99 in the 5 s after them. Figures in bold miss their bound. The baseline's figures are at its own rates, 4,300 and 3,300.
Failure detection has changed since. On 4 × 3 at 10,000 a second a shard now commits again 75 to 101 ms after a pause or a cut, and 56 to 136 ms after a kill ([journal](timers.md)).
On 8 × 3 at 100,000 a second, a rate that did not hold on that machine, it took 94 ms after a pause, in one run. Kills and cuts at that rate were measured only with
[a shorter heartbeat interval that was not kept](idle-shards.md#a-third-interval-for-busy-shards). In the simulator the first write to an idle shard takes under 100 ms too, and the first read under 150.

| Case | Figure | Bound | 8 × 3 at 110,000 | Baseline | 60 × 3 at 70,000 | Baseline |
| --- | --- | --- | --- | --- | --- | --- |
| Leader killed | bystanders | 50 | 30, 31, 28 | 37 | 49, 31, 47 | 41 |
| | affected | 2,000 | 147, 170, 134 | | 57, 44, 58 | |
| | commits again | 100 | 58, 46, 46 | 31 | 32, 31, 37 | 46 |
| Leader paused | bystanders | 50 | 27, 31, 27 | 301 | 33, 31, 31 | 34 |
| | the same, after it resumes | 50 | 29, 33, 28 | | 32, 36, 33 | |
| | affected | 2,000 | 285, 381, 335 | | 175, 176, 159 | |
| | commits again | 250 | 191, 215, 195 | 269 | 181, 180, 174 | 189 |
| Leader cut off | bystanders | 50 | 26, 25, **119** | 223 | 32, 33, 30 | 35 |
| | commits again | 250 | 204, 196, 190 | 251 | 178, 187, 179 | 186 |
| Follower killed | everyone, whole run | 50 | 34, 26, 29 | 31 | 35, 48, 43 | 48 |
| Follower paused | everyone, whole run | 50 | 37, 29, 31 | 38 | 42, **55**, 35 | 49 |
| Follower wiped | everyone, whole run | 50 | 44, 31, 33 | 32 | 37, 40, 36 | 40 |
| Shard down for 30 s | bystanders | 50 | 23, 21, 23 | no answer | 34, 34, 31 | 35 |
| | new work is refused within | 1,000 | 822, 822, 822 | | 823, 821, 821 | |
| | bystanders, after the restart | 50 | **54**, 48, 43 | no answer | 43, **52**, **52** | 30 |
| | commits again, after the restart | | 574, 546, 489 | 588 | 634, 565, 626 | 106 |
| Leader paused for 200 ms, once a second | bystanders | 50 | 36, **422**, 33 | collapse | 38, 45, 36 | 81 |
| Two hot counters, at 20,000 and 12,000 | commits a second | 10,000 | 19,112 | 76 | 11,538 | 4 |
| | p99 | 50 | 26, 26, 32 | no answer | 46, 44, 45 | no answer |
| | their 1,000 reads a second each | 50 | 27, 27, 28 | | **145**, **192**, **162** | |
| Twice the rate for 10 s | commits a second | 90% | 179,700, 175,000, 174,600 | 848 | 133,900 each | 6,332 |
| | back under 50 after | 2,000 | 200, 1,100, 200 | never | 0, 0, 0 | at once |
| Ten minutes without a fault, at [lower rates](#ten-minutes) | elections | 0 | 0, 0, 0, 0 | not run | 0, 0, 0 | not run |

For the follower faults the baseline's figure is that of the affected bookings. The benchmark also holds the few seconds outside each fault to the bound, for all bookings and for
the cross-shard ones, and there a single stall is enough to miss. Taken as whole runs, 23 of 30 held at 8 × 3 and 18 of 30 at 60 × 3.

- A leader that stops for a fifth of every second leaves its shard little room at 110,000. In the run with 422 it was overloaded, the cluster committed 7% less, and the generator itself was 10 ms late.
- In the follower's pause with 55, everybody had 140 in the 5 s after it. That and the cut's 119 were not traced. The disk [stalls for all nodes at once](long-runs.md) about twice a minute, which would look the same.
- **At 60 × 3 the hot counters' reads are slow.** Syncs take 4 to 6 ms there, so ordinary bookings look stalled, and the reads keep giving up their place to writers. With 35 ms of patience instead of 17 they had 74 and 132, against
  262 in a run between those two; the bookings had 52, 64 and **54**. That was not kept. In 30 s at 10,500 a second the bookings had 44 and the reads 351.

On 3b96679, kills and pauses also kept their bounds at 8 × 3 and 120,000, three times each, and so did one restart of every node in turn (p99 43). A first try at that was given 18 s of load, and broke off because the restarts took 21.

![Waits around a paused leader](data/convoy.svg)

## Backlogs

These are of the [transfer workloads](../docs/benchmark.md#transfer-workloads) on 8 × 3, on a machine like A that ran nothing else. Its host withheld 15 to 130 s of processor time in each 100 s.

| | Bound | 424658b | e8f3830 |
| --- | --- | --- | --- |
| `tight-accounts`: p99 back after, s | 2 | never | 0.1, 0.1, 0.1 |
| bystanders within 50 ms | 99% | 17% | 99.3%, 99.7%, 99.4% |
| `cross-shard-reads`: p99 back after, s | 2 | never | 1.2, 1.1, 1.1 |
| bystanders within 50 ms | 99% | 9% | 99.9% each |
| Both: refusals once the failure is known, p99 | 250 | none came | 156 to 187 |
| Ten times the capacity, with no election: useful answers of `tight-accounts` | 80% | not run | **66** to **78%** in six runs |
| of `cross-shard-reads` | 80% | not run | **76%** once, 86 to 91% five times |
| p99 back after that, with clients that never give up | | not run | **not within 5 s** |
| All restarted under a backlog: every shard commits after, s (8f326c3) | 5 | not run | 0.4 |
| Reads of the hot counters at 60 × 3 and 4,000 bookings a second | 50 | not run | 36, 41, 32 |
| at 12,000 | 50 | **289**, **323**, **437** | **140**, **92**, **91** |
| the bookings at 12,000 | 50 | **72**, **88**, **80** | **184**, **160**, **125** |

On d18c0e4, on another such machine, both workloads held three times each: back after 0.1 s and 1.0 to 1.5 s, with 100% of the bystanders. One run each at ten times the capacity gave **79%** and **72%**, the second
against a capacity of 16,000 instead of 13,450. A restart under a backlog kept its bound.

The old figures are from other days, and those of the two workloads from a busy machine. Even so, **the bookings beside hot counters at 60 × 3 have become slower** ([journal](reads.md#late-votes)).
Under overload only about 100,000 of the requests offered each second got one of the clients' 16,000 connections.

**Of 94 random members of the family, 49 kept every bound**, each with its 24 nodes and its clients on one machine of eight cores (95c9e4b). No audit failed. The [journal](retry-storms.md) says what the
others missed, and [has runs on 32 cores](transfer-workloads.md).

## Hot keys and overload

These are of 8 × 3 with 1 ms links, on a machine of 32 cores that ran two such clusters side by side. Each cluster's nodes had their own cores, and so had its clients:

```sh
printf '#!/bin/sh\nexec taskset -c 0-9 skein "$@"\n' > server && chmod +x server
taskset -c 10-15 scripts/crowd --skein ./server
taskset -c 10-15 skein bench --server ./server --drivers 6 --dir /tmp/sweep --workload random --seeds 53..100
```

| | Bound | First batch | Second batch (33f7008) |
| --- | --- | --- | --- |
| Cores for the nodes; threads for the clients | | 12; 2 | 10; 6 |
| Processor time that the host withheld in ten minutes | | 28 s | 222 s |
| A fixed crowd of 256 through all nodes: refusals in three runs of 8 s | 0 | 0, 0, 0 | 0, 0, 0 |
| its longest waits, ms | | 497, 494, 473 | 620, 635, 498 |
| Random members of the family | | 0 to 52 | 53 to 99 |
| that kept every bound | 90% | **36** of 53 | **30** of 47 |
| that missed the 2 s for recovery | | 10 | 12 |
| that missed 2.33 times their clients' patience too | 0 | **8** | **9** |
| that missed the bound for bystanders; the p99 before the fault | | 5; 7 | 6; 5 |
| that missed the bound for goodput; refusals; elections | | 2; 2; 0 | 0; 0; 1 |
| Ten times the capacity: useful answers of `tight-accounts`; of `cross-shard-reads` | 80% | 5% (see below); not run | **63%**; **77%** |
| p99 back after that, with clients that never give up | 2 s | **not within 5 s** | **not within 5 s** |
| 500 scripts a second that overwrite two of 40 accounts: p99 back after a shard was down for 1 s | 2 s | 1.2 s | backlog gone in 2 s, **p99 55 to 97 ms** |
| for 3 s | 2 s | backlog gone in **3 s**, p99 48 to 57 ms | **not within 5 s** |

The first batch is of main shortly after 96c09f2. **Only 66 of the 100 members kept every bound**, and every audit was clean. The 17 that did not recover in time are of three kinds:

- **Four kept a backlog** (26, 64, 69, 89). All have wide requests that go first to a leader, and their retries go to any node, which costs the cluster more. Seed 69 served two thirds of its rate from then on.
- **In four the clients' two threads were saturated** with reopening connections (1, 15, 22, 28), as they were at ten times the capacity in the first batch. With six threads, 22 and 28 served 93 and 96% of their
  capacity instead of 9 and 8%. But 28 then had seven elections, and recovered after 3.5 s; and 22 missed the p99 before its fault.
- **Nine had no backlog left**, but a p99 that passed 50 ms in some later second (11, 30, 42, 58, 74, 77, 92, 93, 98). Most were near or over that bound before their fault.

At ten times the capacity, 16,000 connections that are each refused after 150 ms make 90,000 requests a second, which take the cores from useful work ([journal](crowds-and-conflicts.md)).

## Separate machines

60 × 3 on 45 eight-core machines, with 40 million riders and 240 GB, for 60 s, of 2f4745d. These are all the runs on the latest cluster. Of 48 servers and seven generators, the three and the one
that their hosts starved most were left out beforehand. The [journal](separate-machines.md) has the commands and every earlier run.

| Offered | Fault | Committed | p99 | Cross-shard | Bystanders: after the fault, the return | Affected | Commits again | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000 | None | 144,105 | 41.7 | 48.1 | | | | yes |
| 150,000 | Leader killed | 144,083 | 37.7 | 43.4 | 34, 37 | 39 | 20 | yes |
| 150,000 | Leader killed | 144,084 | 43.6 | 48.0 | 33, 33 | 109 | 62 | no* |
| 150,000 | Leader paused | 144,038 | 46.4 | **52.4** | 43, 40 | 255 | 199 | no |
| 150,000 | Leader paused | 144,173 | 47.3 | **52.4** | 43, 47 | 294 | 202 | no |
| 150,000 | Leader paused | 144,076 | 40.9 | 46.1 | 42, 39 | 278 | 250 | no* |
| 130,000 | Leader killed | 124,919 | 38.5 | 42.8 | 30, 36 | 83 | 49 | yes |
| 130,000 | Leader paused | 124,943 | 36.6 | 40.9 | 40, 36 | 167 | 164 | yes |

\* These kept the bounds of the whole minute and of the fault. But in runs with outside faults the benchmark also judges the 5 s after each time that a leader leaves a slow machine of its own
accord, which happened about once a second. After one of those, bystanders had 50.9 and 61.5.

So 150,000 is **at the edge**, and the highest rate that held with both faults is 130,000, in one run each. A sync took 0.3 ms. The tail follows the CPU time that the hosts withhold, and these were the
kindest that we have had. On the cluster before, with nearly the same code, 150,000 held once in three runs without a fault, and only 60,000 with both faults.

![Waits around a kill and a pause](data/machines-faults.svg)

**Growth is flat.** At the same rate for each shard, a booking takes 347 µs of server CPU at 10 shards and 361 at 60. The plot is of earlier code:
302, 315, 298 and 304 µs at 10, 20, 40 and 60 shards.

![Server CPU for a booking, by the number of shards](data/machines-growth.svg)

## Other traffic

8 × 3 on machine I, one run of 60 s each, of 3b96679. Higher rates were not tried. The baseline was not measured.

| Traffic | Option | Committed, and held | p99 | CPU, µs |
| --- | --- | --- | --- | --- |
| Every booking crosses shards | `--traffic cross-shard` | 86,400 | 40 | 209 |
| Nine more fresh reads for each booking | `--traffic read-heavy` | 48,000 | 30 | 233 |
| One booking in flight on each connection | `--client plain` | 62,400 | 22 | 194 |
| `WATCH`, reads and plain writes | `--client watch` | 28,800 | 33 | 352 |
| 5 ms of delay, 20 s | `--delay 5ms` | **none** | 61 at 2,000 a second | |

- At 5 ms a cross-shard booking is nine or ten delays (the read takes four, the commit five or six), and 1% of the bookings meet a new fare and begin again. At 60,000 a second the median is 51 and the p99 99. A read in two delays
  [was built](witnesses.md), gave 39 and 71, and was removed.
- On machine A, bdddb4f did not hold 80,000 cross-shard bookings a second (p99 63).
- **Message delays:** 3.06 to 3.08 from multicast to outcome and to delivery, and at most 5.28 for two in conflict, on real processes
  with `scripts/message-delays`. The simulator counts them on every commit. A busy leader takes one more, to save packets.

`redis-benchmark -r 1000000` against one node of 8 × 3 on machine A, with no added delay, two runs of 915e3e1:

| | `SET` a second | p99 | `GET` a second | p99 |
| --- | --- | --- | --- | --- |
| 1 connection | 1,235, 1,326 | 1.2, 1.1 | 3,555, 3,550 | 0.5, 0.5 |
| 200 connections | 52,800, 53,100 | 5.2, 5.2 | 48,200, 53,700 | 3.4, 3.5 |
| 200 connections, `-P 32` | 645,000, 698,000 | 17, 14 | 432,000, 462,000 | 23, 22 |

## Ten minutes

A booking takes 1.2 KB over its three replicas, so the 70 GB that these machines have free do not last ten minutes at the rates that hold for one. No run had an election.

| Cluster | Machine | Commit | Offered | Committed | p99 | Cross-shard | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 × 3 | I | 2f4745d | 85,000 | 81,643 | 26 | 27 | yes, in the one run |
| 8 × 3 | I | 1b29872 | 85,000 | 81,643 | 34 | 41 | yes, in the one run |
| 8 × 3 | like A | 95c9e4b | 85,000 | 81,610 | 49.9 | **55** | no, in the one run |
| 8 × 3 | A | 2f4745d | 85,000 | 81,410, 81,566, 81,510 | **247**, **176**, **235** | **351**, **214**, **347** | never |
| 8 × 3 | A | bdddb4f | 85,000 | 81,600 | **116**, **122** | | never |
| 60 × 3 | I | 1b29872 | 55,000 | 52,814 | 38 | 42 | yes, in the one run |
| 60 × 3 | I | 2f4745d | 60,000 | 57,617 | 39, 39, 38 | 43, 43, 42 | three times |

On machine I the bursts are [stalls of the disk](long-runs.md). On machine A the host withheld 1,300 to 2,700 seconds of processor time in each of the three later runs, and the two whose record
was kept were slow from the start. But in those two, as in the two earlier ones, some bookings were also refused late in the run: 0.07% and 0.17%.

**The late refusals came again on 95c9e4b, and their cause is still not known.** That run's machine and nodes were sampled every 20 s. It refused 21,372 bookings (0.04%), all between 523.9 and 526.7 s.

- **It was not a full disk, memory, withheld processor time or an election.** 29 GB of disk and 109 GiB of memory were free, no node counted as full, and nothing was swapped. The host withheld under a second in those 20 s,
  and about 30 s in the whole run.
- **The refusals were load shedding in one short stall.** In those 20 s leaders queried the status of 20,457 transactions and delegates narrowed a shard's window 360 times, against 103 and 1 in the rest of the run after its start.
  At the peak 30% of the bookings were refused. That is the busiest shard's share, which suggests that this shard alone was slow, but the record was not kept by shard.
- **What stalled is not known.** The samples of sync time were 3 ms at most, but they would miss a stall of seconds. In the 100 s before, some replica was up to 216 blocks behind in applying its log, against 20 until then.
  So the store is the first suspect, perhaps a large compaction, which would also explain why it comes late. That is a guess.

**Two later runs logged every flush, compaction and slow turn, and the stall near 520 s did not come again.** Neither had an election or a write stall in the store, and neither held. The first had
230,241 bookings unanswered while its host withheld a quarter of the processors. The second answered every booking, with a p99 of 54 ms (59 across shards) and a longest wait of 1.0 s. Its bursts
were of the busiest shard alone, and did not follow compactions ([journal](long-runs.md#the-stall-near-520-s)).

## Peers

The same bookings on machine A, each system with three durable copies, no added delay, runs of 20 s, and four runs to find the rate. Skein is at
915e3e1. The [journal](peers.md) says how the peers were tuned, and what favours whom.

```sh
cargo build --release --workspace && target/release/skein-peers --duration 20s --runs 4 --skein 115000
```

| | Committed a second | p99 | CPU, µs | Did not hold at |
| --- | --- | --- | --- | --- |
| etcd | 2,689 | 38 | 2,088 | 3,000 |
| PostgreSQL, serializable | 12,457 | 29 | 752 | 14,820 |
| PostgreSQL, read committed | 21,840 | 43 | 702 | 24,350 |
| Skein, 8 × 3 | **143,579** | 24 | 135 | 170,460 |

## Many nodes, and much data

All of these are from before the fixes for correctness. In the order of the list, they were recorded in bf4d375 (the first two), 499dc03, 99805e7, 5e5644e, a2384fc and 1d96a43, and some were added to later.

- **999 idle nodes** take 1.55 cores and 3.98 GB of disk (`scripts/idle --shards 333`, one run on 32 quiet cores). They took 8.5 to 9.4 cores and 80 GB ([journal](idle-shards.md)).
- **999 nodes do not hold 2,000 bookings a second while a client asks every node for the slot map once a second.** In one run with a leader killed, every booking was answered and the audit was clean, but the
  nodes took 27 of the 32 cores, the p99 was 5.3 s, and the shard committed again after 141 ms.
- **Without that client they hold it**, with default options and a leader killed, in two runs of 17 s: a cross-shard p99 of 42.8 and 44.2, and the shard committed again after 58. bcd9f09, in turn and with `--memory 64MiB`,
  had 41.6 and 41.7. The next figure is older.
- **999 nodes** on one machine serve within 7 s, take at most 15 MB each when idle, and keep two to four links each. With a leader killed, 2,000 bookings a
  second held for 20 s (p99 33, and the shard committed again after 139). Earlier code missed that rate twice ([journal](a-thousand-nodes.md)).
- **One shard with 20 GB a replica**, which is all that its three machines' disks took, in 4 GB of memory each, held 6,000 bookings and 1,000 cold reads a second for ten minutes (p99 47), while a wiped
  follower was rebuilt in 357 s. A replica restarts in 4 s. A first run failed, and led to a fix ([journal](more-data-than-memory.md)).
- **With 200 million keys** and up to 20 GB a replica, the same held three times for 30 minutes (p99 31 to 33), through a scrub and a rebuild. In one, 142 bookings went unanswered. A replica restarts within 3 s
  ([journal](engine-comparison.md), which also has RocksDB and fjall). Those runs were before the change below. Of two since, one held for 30 minutes with up to 22 GB (p99 35, p99.9 55), and
  **one did not** (p99 77 over 27 minutes), in which the leader was wiped and the hosts withheld more CPU. Both answered every booking, had clean audits, and restarted in 1.2 s.
- **A booking writes about 2.4 kB to disk** over three replicas, and 3.3 kB once the store is old enough to compact, as `scripts/bytes-written` counts on one shard. It was 5.0 and 6.5 ([journal](bytes-written.md)).
