# Sixty shards on one machine

Status: current.

**Problem.** 60 × 3 on 32 cores should hold 100,000 bookings a second. [Earlier runs](bursts.md#60--3-on-one-machine) missed that, and even 50,000 on a busy host.

**100,000 now held once, for 24 s and with 1 ms to spare. It has not held for 60 s:** the host withheld over two cores from the only such run. A booking is no cheaper than it was. What has improved is a run's start.

All runs had 32 virtual EPYC cores that include the generator, 1 ms links and the compiler's profile, after 64 GB of memory had been touched. Each was made once, with a clean audit and no election.
CPU is in µs for a booking, and waits are in ms. *Late* is the share of cross-shard bookings over 50 ms, of which 1% may be.

## Where the CPU goes

At 100,000, before any change:

| Threads | CPU | Waiting for a core | Times that they get one, a second |
| --- | --- | --- | --- |
| Leaders' event loops, with their frontends | 133 | 93 | 53,000 |
| Log writers | 34 | 66 | 53,000 |
| Followers' event loops | 31 | 54 | 41,000 |
| Appliers | 23 | 18 | 9,000 |
| The rest | 11 | 22 | 15,000 |
| The generator | 30 | 30 | 16,000 |

A leader's turn has about two bookings and takes 240 µs. In a profile of 10 × 3 at the same rate for each shard, 30% of the loops' time was the kernel's, and no function had over 5%.
So every turn begins cold. Longer turns are cheaper, but the waits have no room for them:

| At 90,000, in phases of one run | Leaders' CPU | Idle cores | Late, % |
| --- | --- | --- | --- |
| The rule | 150 | 5.8 | 0.3 |
| Turns of 1 ms, rounds of 10 | 152 | 6.4 | 0.4 |
| Rounds of 14 | 145 | 7.2 | 1.2 |
| Turns of 2 ms, rounds of 14, and no naps for followers | 114 | 12.4 | 11.7 |
| No naps for followers | 143 | 5.7 | 1.9 |

## The changes

They apply to a cluster of 9 to 100 shards on one machine that has fewer cores than that.

- **A new leader connects to the other shards at once.** Otherwise a load's first second opens about 9,000 links.
  In all runs below it did that by asking each shard who leads it. But a shard must hear nothing from those that have not needed it, so it now only opens the links. **That form has not been timed.**
- **Nodes make no huge pages.** They saved the leaders 4%, and made bursts in the first 8 s. I suppose that the thread which collapses one loses its core while it holds the process's memory locked.
  On memory that the machine had never touched, making them took 79 µs a booking at the start of a run of 10 × 3.
- **Nodes run in `SCHED_BATCH`,** so a thread that wakes does not preempt another. This is the least certain of the three.

The generator also has [fewer drivers](stock-clients-at-full-load.md#what-changed), which is no gain of the database. All these runs offered 100,000. *Withheld* is the seconds of processor time that the host took.

| Change | Seconds | Drivers | Withheld | CPU | Median | Cross-shard p99 | The worst tenth's p99: first second; next seven | Late in the second half, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 20 | 11 | 4 | 237 | 31 | 91 | 394; 103 | 1.3 |
| Early links, and Reno in place of BBR* | 16 | 11 | 3 | 236 | 31 | 74 | 107; 130 | 1.6 |
| Early links, no huge pages* | 16 | 11 | 2 | 238 | 30 | 55 | 77; 55 | 1.5 |
| Early links, `SCHED_BATCH`* | 16 | 7 | 0 | 236 | 28 | 54 | 80; 67 | 0.6 |
| *On a second machine:* all three | 60 | 8 | 141 | 229 | 38 | 103 | | 37, after 8 s |
| None | 60 | 11 | 145 | 231 | 44 | 1,621 | | 52, after 8 s |
| All three, with the policies below in turn | 24 | 8 | Under 2 | 237 | 28 | **49** | | |

In the rows with a star the benchmark did not ask the nodes for their status each second. That saved 2 µs, and was not kept.

| In phases of the last run | Median read; commit; cross-shard commit | Their p99s | Late, % |
| --- | --- | --- | --- |
| All threads in `SCHED_BATCH` | 12; 12; 20 | 20; 21; 28 | 0.6 |
| All but the log's | 13; 13; 21 | 22; 23; 30 | 1.0 |
| None | 13; 13; 21 | 21; 23; 30 | 0.8 |

**I expected the log writers to need their preemption,** since every commit waits for two of them. Leaving it to them was no better.

## Not measured

A kill or a pause at this rate, any other number of shards, and whether clusters of over 100 would gain too.
