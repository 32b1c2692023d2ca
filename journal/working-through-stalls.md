# Working through a stall

Status: current. The recovery from a stall is twice as quick. A change of fare costs less, but still stops its train. The busiest leader's work for a booking did not fall.

**Problem.** With the busiest leader's loop 71% busy, a stall of all disks for 150 ms left bookings slow for 0.4 to 0.6 s. And most [bursts](bursts.md) began at a change of fare.

**Method.** Switches were flipped within one run, so that all variants met the same machine. A preloaded library held every sync for 150 ms, once in 2 s. Each leader printed its queues every 9 ms, and the generator
kept each rider's times. A stretch of 20 ms is *slow* if over 1% of the riders who began in it waited over 50 ms. Links took 1 ms, waits are in ms, and every audit was clean.

Runs of 8 × 3 had 32 virtual EPYC cores, and a release build **without the compiler's profile**. Its busiest loop is 71% busy at 125,000 bookings a second, as that of a tuned build is at 160,000. Runs of 4 × 3 had 16 cores
of a shared machine, no link-time optimisation, and their data in memory. I discarded five runs of 4 × 3 that fell far behind; the host withheld a third of the machine or more whenever I looked.

## The stall

I expected resends, retries and stale fares. There were a few dozen. The trace showed this instead:

| Time since the stall began | Requests taken up a second | The loop's load | |
| --- | --- | --- | --- |
| 0 to 25 | 95,000 | 84% | The window fills, at 2,048 |
| 25 to 160 | **0** | 20 to 28%, all of it sweeps | The windows for all shards halve |
| From 190 | About 100,000 | 100% | The backlog drains at the rate of the slack |

So the leader idled for the whole stall, though two thirds of its work for a booking need no disk. With 29% to spare, the 135 ms that it lost take 330 ms to make up.

| Option | Verdict |
| --- | --- |
| Larger windows | They would also let a real overload queue at the leaders, which [they are there to prevent](backlogs.md). |
| Deduct the time for which the log stood still from each sample | A disk that is too slow for the load always stands still, so nothing would limit it. |
| Take three times as many requests in a turn | No gain showed, in a run that was overloaded throughout. |
| **While a leader's own log stands still, its windows write off what is in flight** | Chosen. It is [limited](../crates/protocol/src/delegate/log_stalls.rs) to 350 ms at a time, and to 2 s until the disks have been sound for a while. |

A leader that works on has 3,000 open transactions at the end, and not 1,000. That exposed three costs which grow with a backlog, and these were removed too:

- A sweep visited all of them every 3 ms. Its rest now grows with its steps, up to `patience_us`.
- Each arrival at a busy train looked at up to 256 locks in doubt for each of two keys. The key's totals now show that it passes them all.
- A few races for seats left windows for hot keys. For the next 0.7 s every request worked out all its claims to look for those. It now looks up its keys first.

How long bookings were slow, for each stall:

| | Before | Write-offs alone | With the other changes of this page |
| --- | --- | --- | --- |
| 8 × 3 at 125,000 | 660, 520, 400, 280, 540 | 320, 420, 260, 280, 280 | **240, 280, 260, 260, 280** |
| 8 × 3 at 140,000 | 1,420, 780, 1,080, 980, 1,020, 1,180 | | 420, 400, 340, 320, 320 |
| 4 × 3 at 55,000 | 460, 360, 360, 260, 400 | 220, 240, 260, 240, 240 | 240, 220, 220, 220, 240 |
| 8 × 3 at 160,000, an earlier prototype | 560 to over 2,000 | 1,920 to over 2,000 | 380 to over 2,000 |

The limit is about 120: the stall, less the 30 that a booking has to spare. In the last row that build's loop was saturated without any stall, and nothing helps then. The longer rests alone gave 240 five times on 4 × 3.

**What it costs.** If the disks then hang for good, 350 ms of writes have gone out and can no longer be refused. Before, that was one window's worth. An existing test showed that impatient clients lost their quick
refusals too, so nothing is written off while there are any. A disk that is too slow for the load has a longer queue for its first 2 s. With thousands of overdue transactions, timers are up to 15 ms later.

### When the followers are lost

A model testing this change found that the log also stands still when both followers are paused, and the leader cannot tell that from a stall. With up to 4,000 blocks a second across two shards, 1,920 and 1,930 then waited
for the shard's return, against 196 in 0.4.0. The rest were refused. Each waiting block holds its key on the healthy shard too. Nothing was lost or doubled.

The gain was kept, since disks stall far more often than a shard loses two replicas. To write off only while a majority still answers heartbeats might remove the cost. That has not been tried.

## The change of fare

A new fare must wait for the bookings that have checked the old one and still wait for another shard. That takes one commit across shards, about 15 ms. Meanwhile the train's reads wait too. Those who had read
the old fare, but whose bookings come after the new one, are declined. They have lost 20 to 25 ms by then, and end at 45 to 50.

Nothing was abandoned or narrowed, and the shard's other trains waited about 1 ms longer. So **there is no convoy beyond the train**, unless the leader is saturated. Two faults made it worse:
[reads slipped past the waiting writer](bugs/rider-is-shown-a-fare-that-is-about-to-change.md), and [late votes outlived their key](bugs/late-votes-outlive-their-key.md).

| | Riders who began again, % | Their median wait | All riders over 50 ms, % |
| --- | --- | --- | --- |
| 4 × 3 at 55,000: before; after | 0.20; 0.13 | 45.5; 45.1 | 0.06; 0.04 |
| 8 × 3 at 125,000: before; after | 0.24; 0.16 | 47.4; 50.4 | 0.09; 0.13 |
| The same, with a round at once when the writer is delivered | 0.15 | 47.6 | 0.06 |
| 4 × 3, an earlier prototype: as it was; the readers' shards also send their rounds at once | 0.20; 0.21 | 53.9; 47.7 | 0.14; 0.08 |

A third fewer begin again. The last column of 8 × 3 is within that run's noise, so **a shorter tail is not shown**. [Rushing the rounds](patches/rushed-readers.patch) gains 3 to 6 ms for one rider in 600. Its larger half needs a new
message, because a status query makes carriers send everything again. I left it out.

These were not built:

- **Show reads the new fare at once.** It would hide nearly the whole wait, but breaks real-time order. The earlier bookings may lack their locks on other shards, where a later request could still get ahead of them.
- **Hold the reads first, and place the writer after the bookings that are on their way.** Nobody would be declined, but the first reader would wait as long as a declined rider does now.

## The busiest leader's work

Its profile is as flat as [the earlier passes](leaders-loops.md) left it: warming 9%, copying 6, the overlay's rows 5, the allocator 2, and no other function over 3. Most samples are first touches of memory. I found no single
place for the 1 to 2% that the fixes since 0.4.0 have added. [Four changes](patches/leaders-work-knobs.patch) were flipped every 170 ms, on 8 × 3 at 125,000:

| Change | The loop's µs for each of its bookings, ± the standard error |
| --- | --- |
| None | 18.24 ± 0.14 |
| Take steps after every 16 conclusions, while those are still warm | 18.08 ± 0.13 |
| Drop a final timestamp that comes together with its outcome | 17.94 ± 0.17 |
| Skip empty lists of locks, try a counter's totals first, and keep lists flat up to 256 | 17.97 ± 0.16 |
| Warm direct requests again before they are served | 18.38 ± 0.22 |
| All four | 17.65 ± 0.14 |

Together they gain 2 to 3%, and none shows by itself. They were not merged: two change the order of the protocol's steps, and no time was left to test that.

## What still stands in the way

- **The work that needs the disks.** After a stall the leader delivers 3,000 transactions and answers 4,500 more, which takes 50 to 70 ms. A change of fare that the stall has put off then often follows. So 0.2 s is not reached.
- **The slack.** At 18 µs for a booking, one loop tops out near 55,000, which is 175,000 on eight shards. Holding 200,000 with room for a stall needs about 11 µs, or a leader on several cores.
- **Another shard's stall** is not written off, since a delegate cannot tell it from that shard's overload.
