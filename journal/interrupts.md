# Bursts on the busiest shard, and the core that takes the interrupts

Status: current. It was removed for a time, and then [restored](#restored).

*Some or all of what this entry chose was removed later: see [One way to run](one-way-to-run.md).*

**Problem.** After the [second pass](hot-leader.md) the busiest leader's loop did a third less work, and the rate that held at 8 × 3 hardly moved: from 75,600
offered to 85,000. At 105,000, in turn with the old code, the new had the better median (20 ms against 23 to 29) and no better a p99 (125, 166 and 51 against 245, 74 and 72). The
tail was all in bursts of 0.2 to 2 s, at irregular times, on the busiest shard alone. They came even at 85,000.

## Wrong guesses

| Guess | Test | Result |
| --- | --- | --- |
| "Dips in the machine's speed", which I had written down as the cause for the whole of the first pass | None. That was the mistake: it explained everything, and asked for no work | |
| Flushes and merges | Their threads' load, four times a second, beside the p99 | No relation |
| The new fetched records, or the second door, or small rounds and polls | Each turned off or changed, for a run of 30 s | p99 of 63 to 132 with the changes and 258 to 371 without, but bursts in every run |
| One backlog leaves the leader's tables large and scattered, and so brings on the next | Shrinking them every second, and giving out the nearest slot first; two pairs of runs at 120,000 | p99 of 209 and 278, against 206 and 321. Not kept |

## What it was

If the loop had a slow mode, its profile during a burst would differ from that outside one. So I recorded 27 s with the time *and the core* of each sample. The profiles were
the same. But here is the loop's share of a core for successive tenths of a second, with the core that it was on:

```
77/07 78/17 74/18 77/11 73/14 90/31 91/31 91/31 91/31 92/31 91/31 92/31 92/31 92/31 93/31 92/31 99/29 99/29 100/29 100/29 99/29
```

It wanders from core to core at 75%. Then it lands on core 31 and stays, never idle and never above 93%. When it gets away it spends most of a second catching up.

The disk has one queue, and all of its 20,000 interrupts a second go to core 31. The kernel's accounts charge them 8% of the core. To judge by the backlog they and the 24 savers that they wake
take about a third. And the loop is *drawn* there: the interrupt wakes its saver, the saver wakes the loop, and the scheduler likes to run a thread where it was woken from. Once it is behind it
never sleeps, so it is never placed afresh.

| 8 × 3, Intel, one run each | Median | p99 | Worst half second |
| --- | --- | --- | --- |
| 108,000 a second | 17.1 | 217 | 642 |
| The same, with that one thread forbidden core 31 | 17.0 | 26 | 36 |
| 125,000, likewise | 16.9 | 28 | 48 |

## Options

| Design | Why not |
| --- | --- |
| Tell operators to pin the node, or to move the interrupts | Nobody would know that they had to. It took me two passes. |
| Pin the loop to one core | Two nodes on a machine may choose the same, and the node cannot keep anybody else off it. |
| Have the loop notice that it gets only 92% of its core, and move | It needs a kernel that accounts for interrupts, and acts only once the harm has begun. |
| **Read `/proc/interrupts` every five seconds, and keep the loop off any core with over a quarter of the devices' interrupts** | Chosen (054e46d). |

A disk with a queue for each core spreads its interrupts, and then nothing is avoided. Nor is anything on a machine of fewer than eight cores, or with more nodes than cores.

## Restored

Without it, 8 × 3 at 100,000 a second had a p99 of over 120 ms in six runs of eight, on a machine whose disk sent all its interrupts to core 31. In the one that I looked into, that was bursts on the busiest shard alone. So a node that has been elected avoids such cores again.

Runs of 6 s in turn, at 90d3c95d:

| 8 × 3, cross-shard p99 in ms | Avoiding that core | Not avoiding it |
| --- | --- | --- |
| 110,000 a second | 41, 66, 38 | 84, 236, 231 |
| 140,000, which the busiest leader cannot carry | 707, no answer | 209, no answer |
