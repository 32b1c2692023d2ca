# A noisy fleet on one machine

Status: a record of measurements.

**Problem.** On 180 two-core servers, 0.1.0 had a cross-shard p99 of 101 ms and about 170 changes of leader a minute. No run on one machine showed either.

**Where it stands.** `skein-lab fleet` gives about the waits of 30 real servers, but only half the p99 of the 180. A very slow leader is now left in time. Leaders change less often than in 0.1.0, but still about once a minute in each shard.
**On real servers the p99 has not measurably fallen.** Neither the model nor the small cluster predicts the goal of 35 ms, so 180 servers were **not run**. Waits are in milliseconds.

## Three questions for separate machines

Each was written down first, and got a fresh 10 × 3 of two-core virtual machines. That is the smallest cluster with the target's load on each shard and some bad machines in it.

1. How late are wake-ups, saves and round trips, and for how long does a machine stay slow? Runs on one machine have no steal, so a model had nothing to copy.
2. Do the new transfers hold there, and what do naps, rests and the frontends' own thread cost? The model has no threads, and one machine has no tunnels.
3. Over half the median is spent outside the event loops. Is that a queue at the generators?

These are all the runs, in order, at 26,200 offered a second with a million riders. Every booking was answered, every audit was clean, and no machine was left out. The mean steal was 4 to 7%, and the worst machine's 12 to 41%.
Two more runs of 0.1.0 gave no result, because our script had not bootstrapped it.

| Cluster, length | Build | Median | Cross-shard p99 | Elections | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 1, 50 s | 39cc26e1 with [a probe](patches/fleet-probe.patch) | 12.4 | 37.7 | 13 | 362 |
| | never leaving a slow machine | 16.8 | 57.4 | 0 | 331 |
| | that, and pacing that ignores lateness and slow writes | 13.1 | 51.5 | 2 | 388 |
| | that pacing alone | 12.2 | 38.2 | 6 | 390 |
| | as the first | 15.2 | 51.1 | 19 | 349 |
| 2, 40 s | f72c97a7 (cheap transfers, the new rule), [changing its pacing](patches/pacing-slices.patch) | 15.4 | 46.3 | 5 | 391 |
| | f72c97a7 | 15.3 | 48.4 | 10 | 351 |
| | 39cc26e1 | 13.3 | 39.5 | 7 | 345 |
| | f72c97a7, `io_threads = 0` | 15.0 | 52.8 | 4 | 346 |
| | f72c97a7 | 15.2 | 43.9 | 7 | 350 |
| | 39cc26e1 | 13.8 | 45.6 | 10 | 357 |
| | f72c97a7, a zone killed | 15.0 | 62.8 | 12 | 295 |
| | 39cc26e1, a zone killed | 16.0 | 51.2 | 9 | 307 |
| 3, 30 s | About 4d3424b1 (also frontends on the loop's thread, and shorter rests), two generators | 13.4 | 38.8 | 5 | 370 |
| | ten generators | 13.2 | 43.9 | 8 | 349 |
| | two | 12.0 | 34.6 | 2 | 360 |
| | ten | 11.8 | 35.7 | 2 | 349 |
| | ten, as a script | 7.9 | 30.7 | 9 | 385 |
| | 0.1.0, ten | 13.7 | 37.7 | 17 | 351 |
| | About 4d3424b1, ten | 13.5 | 45.5 | 4 | 331 |

Two runs of one build differ by up to 13 ms, which is more than any two builds do. Only leaving slow machines at all stands out. More generators did not help.

| Steal | 1% | 4% | 16% | 27% |
| --- | --- | --- | --- | --- |
| A follower's save | 0.28 | 0.38 | 0.75 | 0.95 |
| Its round trip to the leader | 1.6 | 1.8 | 2.7 | 3.3 |

A machine stays slow for 3 to 20 s. Leading adds 0.2 to 0.5 ms to a save. Timers are about 0.1 ms late whatever the steal, so they do not show it. Machines and disks also stall for 15 to 50 ms, about once a minute each.

## The two models

`skein-lab fleet` runs the real protocol under the standard traffic. Its machines have changing steal, stalls, naps, a cost for each packet, links that must first be opened, and slow syncs. It has no scripts, no noisy generators, and no hosts or disks that nodes share.

| | Measured: median, cross-shard p99 | Simulated |
| --- | --- | --- |
| 10 × 3, 26,200 a second | 12 to 15, 38 to 51 | 13 and 18, 45 and 54 (two seeds of 4 s) |
| 60 × 3, 157,000 a second, syncs of 1.9 ms | 25, 101 (0.1.0) | 19, 50 (one seed of 1 s; a later build) |

So **whatever doubled the tail on 180 servers is not in the model.** Nor does it flap when syncs are slow, as those servers did. Disks whose speed varies with their neighbours' load are the first suspect.

`scripts/measure --steal 7` stops real processes for milliseconds at a time, and treats them as separate machines. It adds no cost for packets, and cannot slow a sync by itself.
It has **not been checked against the real runs**, for it was only tried on an overloaded machine. There even the controls had a p99 of 0.5 s or left bookings unanswered, so `--slow-at` showed nothing. The audits of all eight runs were clean.

## When to leave a slow machine

The rule was: after 300 ms in which the mean of 64 saves is twice a follower's, and 1 ms more. That left a machine at 1.5 ms as readily as one at 5, and the latter only after a second, since slow leaders save seldom.
Now the square of the excess over eight saves is summed, and the leader gives way when that reaches a limit. And where each node has its own host, the lead goes home after 10 minutes. Those returns were 5 of the 13 transfers in the first run.

| Simulated p99, three seeds | Before | With [cheap transfers](succession.md) and the new rule |
| --- | --- | --- |
| `--shards 6 --rate 4000 --steal 3 --duration 30s` | 19.1, 29.1, 27.2 | the same |
| and `--fault slow-leader`: ten times slower for the last 20 s | 39.5, 41.0, 39.8 | **18.8, 27.1, 30.5** |
| and `--fault slow-follower` | 20.1, 26.3, 27.7 | the same |
| `--rate 3000 --duration 40s` | 31.3, 37.8, 37.9; 12 elections | 30.9, **41.7, 41.0**; 11 elections |
| and `--sync 1700us` | 41.9, 53.0, 48.6; 2 elections | **47.4**, 52.9, 48.6; 1 election |
| `--shards 6 --steal 3 --duration 3s --fault transfers` | 23.9, 29.9, 26.1 | 19.2, 32.7, 28.8 |

Patience with slightly slow machines thus **costs up to 5 ms**. In the last row it matters more which machine gets the lead than what the transfer costs. The two changes were not simulated apart.

## What is next largest

**Not pacing,** as I had guessed. It was switched every half second within one run:

| | Usual | No naps | No rests between rounds | Neither |
| --- | --- | --- | --- | --- |
| Median | 16.3 | 15.5 | 15.3 | 14.1 |
| p99 of the typical 0.1 s | 33.0 | 33.0 | 36.1 | 39.5 |

At its delegate, a read took 2.4 ms and a commit of one shard 3.3. So about 10 of those 16 ms are the client's two round trips, through its own noisy machine and two tunnels. No choice of leader shortens those.
A script spares one, and takes 4 to 5 ms off the median.

## A lost zone

Simulated at 60 × 3 and 20,000 a second, with connections that stay open, every shard commits again within 0.19 s. On real servers, a third of which were killed within a second, the lost leaders' shards took 39 and 46 ms (32 and 43 before).

But **the bound is not kept afterwards.** The typical p99 rose from 32 to about 58 (from 28 to 48 before), presumably because each shard then needs both of its machines.

Six seconds after that loss, some bookings waited 0.5 s, and four leaders gave way to complaints. The logs do not name the complainant. It was seen once, and is not explained.

## A slow leader, on real processes

`scripts/measure --rate 30000 --duration 20s` at about f1ff4be3, on 32 cores, with `--steal 0` and `--slow-at 8` in turn. Each slowed leader gave way, once.

| Pair | p99: control; slowed | Cross-shard p99 |
| --- | --- | --- |
| Three on quiet hosts | 16.4; 18.8, and 16.6; 18.2, and 16.4; 19.3 | 17.4; 21.6, and 17.5; 20.5, and 17.4; 22.3 |
| Two while the host withheld time | 32.3; 78.9, and 48.2; 30.4 | 35.6; 89.8, and 54.7; 33.8 |

So on a quiet host the p99 of all bookings moves by 10 to 18%, and that of the cross-shard ones by 17 to 28%.
