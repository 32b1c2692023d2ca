# The bursts that lose runs of 60 s

Status: current. One cause is removed. The other cures that I tried lost, and their code is in patches.

**Problem.** At 140,000 bookings a second, the typical tenth of a second had a p99 of 33 ms, and the whole run 62. Nobody knew whose the bursts were.

**Result.** They have four causes: a run's first seconds, the allocator's purge after a minute, the busiest train's change of fare, and the host. All grow long because the machine is nearly full.
Apart from the first flushes, I found no burst that a flush, a merge or an election had begun. With a fresh compiler profile, on a calm host, [175,000 held for 60 s](#runs-of-60-s).

All runs had 32 virtual EPYC cores that include the generator, 1 ms links and a release build, and were of 8 × 3 unless stated. Waits are in ms, and CPU is the servers' µs for a booking.
*Withheld* is cores that the host took. *81+10* is the percent of the time for which a thread had a core, and for which it waited for one. Every audit was clean.

## How to see them

```sh
scripts/bursts --rate 150000 --duration 60s
```

It samples every thread ten times a second. For each burst it names the threads that waited, the nodes' slow turns and saves, the host's steal, and the stage at which traced requests waited.

## The causes

**New memory.** A node's heap grows by 250 MB in its first 6 to 9 s under load. So 24 nodes take 180,000 page faults a second, against 15,000 later.
On a machine's first run the host must also supply each page. Clearing pages then took 2.1 cores more than 30 s later, or about 11 µs for each fault. Reading each wallet from a table for the first time took about 0.7 more.

Both first runs that I traced fell behind for 7 to 8 s, at 140,000 and 150,000, and left over 50,000 bookings unanswered. That alone loses a run. Later runs on the same machine had only short bursts then.
Those came at 1.5 to 2 s, when the nodes' first flushes took 4 to 6 cores, and the disk got 900 MiB/s. [Touching 320 MB of each heap at the start](patches/touched-heap.patch) did not save a first run at 160,000, in one try.

**The allocator's purge.** Three runs had a burst at 58 s, and in two of them 8 to 16 nodes had turns of about 60 ms. `strace` showed an applier giving back 111 MB, a minute after its node had started.
Our own thread should have got there first, but [did nothing](bugs/freed-memory-is-given-back-by-busy-threads.md). That is fixed, and a busy node now keeps its freed memory, up to its ceiling. I checked that with `strace`, and not in a run at these rates.

**The change of fare.** Many bursts begin on a whole second, which is when the busiest train gets its new fare. In a run that held 140,000, five of seven did, each for one tenth with a p99 of about 60 on the busiest shard alone.
The bookings that had read the old fare begin again, and so wait twice. That is part of the job. But with a median of 25 ms all of them miss the bound, and the extra work can start a backlog of half a second.

**The host.** It withheld from 0.1 to 12 cores, depending on the machine and the minute. With 8, not even 120,000 committed. Now and then it also held up the saves of most nodes at once, for 20 to 90 ms.

**Why they last.** From 140,000 on, about 24 cores are busy, whatever is offered. Seven or eight stay idle, while threads wait for a core for 15 to 35% of their time. The idle ones are of little use:
keeping each shard of 60 × 3 on four cores raised the busy ones from 26 to 27.5, and the CPU for a booking from 238 to 254. So a cheaper booking is the only cure that I know.

## Runs of 60 s

4e29ad7b, which has a fresh profile and lacks the allocator's fix. These are all the runs of one machine, in their order, under `scripts/bursts`. Each was made once, with no control.

| Shards | Offered | Withheld | CPU | Median | Cross-shard p99 | Held |
| --- | --- | --- | --- | --- | --- | --- |
| 8, the machine's first run, with touched heaps | 160,000 | 0.7 | 119 | 24.3 | 260 | no |
| 8 | 160,000 | 0 | 107 | 21.0 | 36.5 | **yes** |
| 8 | 175,000 | 0.1 | 111 | 22.1 | 45.0 | **yes** |
| 12 | 175,000 | 0.1 | 119 | 29.6 | 64.2 | no |
| 8, for 30 s, with a killed leader | 160,000 | 0 | 103 | 21.3 | 45.3 | **yes** |
| 8, for 30 s, with a paused leader | 160,000 | 0 | 111 | 21.5 | 49.2 | **yes** |
| 60, for 40 s | 50,000 | 11.1 | 372 | 122 | 785 | no |

More shards do not help: at 175,000 the busiest loop of eight has 82+2, and the machine as a whole is the limit. Holding 200,000 would take about 95 µs a booking (calculated).

## What I tried

Each was flipped [within one run](pacing-by-load.md#a-way-to-see-5), in phases of about a second. The compiler's profile was somewhat stale.

### The store's threads yield

[The patch](patches/yielding-stores.patch) puts appliers, flushes and merges into Linux's idle class while the machine is busy, and takes them out when one starves.

| Offered | Withheld | Committed: without; with | CPU: without; with |
| --- | --- | --- | --- |
| 135,000, no profile | 8 | 101,000; 111,000 | 147; 144 |
| 175,000, no profile | 11 | 79,000; 94,000 | 167; 155 |
| 150,000 | 3 to 4 | 134,000; 127,000 | 127; 132 |
| 190,000 on 16 × 3 | 0.2 | 183,000; 182,000 | 109; 112 |
| 100,000 on 60 × 3 | 0.3 | All, with a p99 of 53; of 65 | 238; 246 |

I built it on the strength of the first two rows, for which a script had set the class. On a calm host it gains nothing, and appliers starved on all 24 nodes, with blocks that took up to 266 ms.

### The leaders go first

[The patch](patches/leaders-first.patch), for 3bd3400c, raises a leader's event loop by 10 steps of `nice`, and the busiest by 20. That needs a privilege which the shipped units lack.

| Offered | Withheld: without; with | The busiest loop | Median | Typical p99 |
| --- | --- | --- | --- | --- |
| 140,000 | 1.0; 0.5 | 75+12; 81+1 | 24.5; 23.2 | 39; 36 |
| 150,000 | 1.7; 1.3 | 81+4; 83+1 | 26.9; 25.5 | 45; 40 |
| The same, raising only the busiest, by 10 | 1.7; 1.9 | 81+4; 83+1 | 26.9; 28.1 | 45; 46 |
| 200,000, of which 163,000 and 158,000 committed | 0.7; 0.6 | 72+24; 92+3 | | |
| 180,000 on 12 × 3, with its other threads raised too | 0.5; 0.3 | 70+12; 76+3 | 36.9; 37.8 | 57; 62 |
| 90,000 on 60 × 3 | 0.1; 0.2 | 33+18; 31+18 | 32.4; 34.4 | 53; 66 |

**I was sure that the busiest loop's wait for a core set the ceiling.** It got a quarter more of a core, and no more bookings committed. The wait only moves to the frontends, followers and log writers.
The two gains came with less steal, so they prove little.

These gained nothing clear either: raising the log writers, `nice` or `SCHED_BATCH` for the store's threads, a core of its own for the busiest loop, and eight for the stores. Slices of 0.3 ms for the polling threads cost up to 18% more CPU on a noisy host.

## 60 × 3 on one machine

At any rate from 70,000 to 100,000 it keeps 26 cores busy, and its median is 29 to 33. A leader's loop takes 22% of a core for 1,200 to 1,600 bookings a second, so the cost is per turn and per packet.
Lateness then holds its rounds at their longest, 12 ms. A booking waits for up to three of those: its read's, its own shard's and another shard's. That leaves nothing for a hiccup.

| At 80,000, in one run | CPU | Median | Typical p99 |
| --- | --- | --- | --- |
| The rule | 296 | 28.8 | 47 |
| Read indexes every 6 ms; every 4 | 304; 307 | 31.7; 33.7 | 52; 65 |
| All shards' rounds at the same moments | 286 | 30.9 | 50 |
| Turns of 2.2 ms, read indexes every 6, and no naps for followers | 278 | 36.0 | 53 |

The second row surprised me: on a full machine, more frequent reads wait longer. The switches for these are in the patch above.

Its first second is slow too, while the leaders open about 9,000 links. With `PREDIAL`, also in that patch, each leader checks all shards when it is elected. At 70,000 the first burst then had a p99 of 88 for 0.4 s, against 289 for 0.8 s, in one pair of runs.
I did not merge that, since neither run held without that second either, and I had not tested it during a failover.

## Overload

With the stale profile and the busiest loop raised, one run offered 300,000 for 30 s, of which 140,800 committed a second. That is 98% of what commits when 150,000 is offered, and 87% of the 162,000 that commit at 200,000. The rest were declined or refused, and the audit found no unknown outcome.
The generator then takes 4.8 cores, and was itself 1.2 s late at its p99. There was one election. I changed no rule.
