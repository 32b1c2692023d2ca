# One way to run

Status: partly replaced by [pacing](pacing.md) and [frontends that move between threads](shared-frontend-threads.md). The [link thread](link-thread.md) and [avoiding interrupts](interrupts.md#restored) came back.

**Problem.** A node guessed its situation from host names and core counts, and had six mechanisms that adapted to it: frontends that opened
as needed, connections that moved between them, a thread that borrowed the peer links, an event loop that avoided the core with the disk's
interrupts, followers that stood by, and a batching delay with two sets of constants. Each had won one measurement on one machine
([threads](threads.md), [doors](doors.md), [interrupts](interrupts.md), [packets](packets.md)). On 180 separate machines one of them did
harm: the busiest leader's client was taken for a flood and moved to a thread of low priority, where its reads took 19 ms instead of 5.

**Now.** A node has one event loop and `io_threads` frontends, all of normal priority, and a connection stays where it was accepted. Every
round goes to every follower. All batching follows one measurement, the time that a save of the log takes:

| What | Lasts | At most |
| --- | --- | --- |
| A thread's batching delay | A third of a save | 2 ms |
| The wait behind an unacknowledged round (`pace_us`) | Two saves, and at least 1 ms | 4 ms |
| A leader's rest between rounds | Three saves | 12 ms |

A save is one sync and three wake-ups. It takes 0.3 to 0.75 ms on a machine of the node's own, and 3 to 7 ms among 180 nodes on one. So the
same rule gives next to no batching in the first case and much in the second, with no guess.

One fact is still declared, as `one_machine` by `skein up`: a slow leader keeps the lead if its followers are on the same machine. At 60 × 3
the transfers never fired when I left them on, but a test on a busy laptop must not depend on that.

## How it was measured

Unless it says otherwise, on a quiet virtual machine with 32 cores (AMD) and one disk, with 1 ms of delay. Runs are of 5 s on a fresh cluster,
and the variants took turns. So the p99 includes the start, when links are still being opened, and none of these runs is a result for the
benchmark. Waits are in ms, and CPU is the servers' µs for each booking. The variants were switches in the environment (ab5babe, 89a796d).

## Threads

| 60 × 3 at 80,000 a second, which saturates the machine | Median | CPU |
| --- | --- | --- |
| The old adaptive server | 2,384, 164, 125 | 673, 360, 332 |
| `io_threads = 0`, with the delay from the saves | 39, 45, 39 | 308, 310, 311 |
| `io_threads = 1`, likewise | 303, 110, 75 | 323, 318, 317 |

| 8 × 3 on 24 two-core machines at 21,000 a second, 12 s | Cross-shard median | CPU |
| --- | --- | --- |
| The old adaptive server, without its low priority | 11.6, 12.1, 15.0, 13.6 | 324 to 346 |
| `io_threads = 0` | 13.3, 11.0, 12.6, 14.2 | 325 to 344 |
| 1 | 12.2, 13.3, 14.5, 14.0 | 341 to 349 |
| 2 | 17.0, 11.9, 13.9, 13.4 | 335 to 356 |

On separate machines the number makes no difference beyond the noise, so the default is 2, which keeps floods off the event loop. Serving
clients on the loop's thread costs ten lines, and saves 3% of the CPU on a saturated machine, or 13% at a lighter load (273 against 313 at 6 × 3,
one run each on a shared machine). It stays as the value 0, which `skein up` writes if there are more shards than cores.

| 8 × 3 at 140,000 a second | p99 | CPU |
| --- | --- | --- |
| The old adaptive server | no answer, 48, 67 | 148, 144, 141 |
| The same, without the link thread | no answer, 274, 665 | 147, 142, 148 |
| The same, without avoiding interrupts | 843, 84, 471 | 142, 139, 148 |
| Fixed threads | no answer, 209, 207 | 144, 127, 133 |
| The same, kept off the interrupts' core by `taskset` | no answer, 212 | 139, 128 |

The host withheld much CPU in the first of each. **The link thread did pay here**, and avoiding interrupts may have. Both matter only when one
leader's loop is over 90% busy. The busiest leader of the target has a seventh of this load, and neither mechanism ever ran on a two-core
machine. So both are gone, and the peak at 8 × 3 is lower for it.

## The batching delay

My first rule was a sixteenth of the requests' average latency. It needed the frontends to report, and it cannot tell a slow network from a
congested machine: it gives about 0.4 ms on separate machines, where no delay at all was as good or a little better.

| Delay | 60 × 3 at 80,000: median | 8 × 3 on 24 machines: cross-shard median |
| --- | --- | --- |
| None | 172, 463, 162 | 12.7, 12.5, 12.7, 13.3 |
| A sixteenth of the latency | 140, 110, 55 | 13.3, 11.0, 12.6, 14.2 |
| **A third of a save** | 39, 45, 39 | |

So the delay does not pay on separate machines. It stays because it fades there by itself, and 60 × 3 on one machine cannot do without it.

## Followers that stand by

On separate machines standing by lengthened the tail (a cross-shard p99 of 65 against 53, on 180 of them). On one machine it saved syncs and
packets, and simply removing it cost 5 to 9% of the CPU. Letting the remaining rule go further won that back:

| | 60 × 3 at 70,000: median | CPU | 8 × 3 at 125,000: median | CPU |
| --- | --- | --- | --- | --- |
| Standing by for 20 ms | 31, 30, 35, 36 | 351, 349, 354, 358 | 24, 25, 24 | 138, 141, 140 |
| No standing by | 133, 42, 40, 59 | 390, 366, 368, 370 | 23, 25, 25 | 150, 154, 152 |
| And a rest of up to 12 ms instead of 8, with a delay of half a save up to 2 ms | 37, 35, 35, 40 | 345, 343, 346, 350 | | |
| And a round is full at 128 instead of 32 | | | 26, 26, 27 | 134, 135, 135 |

The rest does pay on separate machines: without it a booking took 363 to 376 µs instead of 325 to 344.

Standing by had hidden a bug. A restarted follower counted as replaying until its store reached the *end* of its log. A follower that gets
every round always has a block in flight, so under steady load it could stay "recovering". A simulator test with tiny blocks found that.

## Floods

Without a thread to send floods to, bystanders at first waited twice as long in `skein fuzz` (on a machine at a load of 40, six seeds: 180 to
495 ms against 107 to 364). I sketched a one-way move to a single flood thread. But any rule by rate also catches an honest busy client, as the
old one did. Three changes within the frontend were enough instead:

- A turn does 128 KiB of work for each queue, not 1 MiB.
- The quiet connections' requests and replies leave before any work for the busy ones begins.
- In one seed half of the frontend's time went into the CRC of one long key, computed for each of 10,000 steps. It is now computed once.

| Longest wait of a bystander, 16 quiet cores, seeds 1000 to 1007 | | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Moving floods away | 102 | 81 | 67 | 47 | 15 | 685 | 12 | 18 |
| Fixed threads | 63 | 92 | 120 | 68 | 18 | 67 | 98 | 42 |

A bystander can now wait behind one request of megabytes on its thread, so the typical wait in a flood is longer. The two builds also differ in
other work of the same day, so I do not credit this change with the sixth seed.

## Stock clients

**The 1,000 µs for each booking at 60 × 3 is not the client's doing.** At the same 333 bookings a second for each shard (12 × 3, on a shared
machine), a booking took 1,133 µs with one request on each connection and 1,124 with our own client. At that rate nothing shares a round or a
packet, so a booking pays for 12 to 19 context switches, against 3 or 4 at 80,000 a second.

| 60 × 3 at 20,000 a second, one request on each connection, with a paused leader | Committed | p99 | CPU | A sync, ms |
| --- | --- | --- | --- | --- |
| Followers stand by | 19,000 each time | 61, 143, 53 | 989, 1,001, 1,003 | 6.1, 5.1, 3.8 |
| They do not | the same | 77, 101, 276 | 1,135, 1,133, 1,147 | 6.9, 6.4, 7.1 |
| And a delay of half a save up to 2 ms, from two requests on | the same | 79, 68, 86 | 987, 992, 1,037 | 6.1, 5.7, 7.4 |

None of these nine runs collapsed, and none kept the bound. I did not run the old server this way, so **I have not found why it collapsed**.
The servers use 20 of the 32 cores here and the disk is saturated, so any extra load may be enough; that is a guess.

The disk was slower at 20,000 a second than at 70,000, which pointed to a flaw in the rest. It followed only a round for which several had
waited, to spare a single client. But rounds without a rest carry one request each, and so never earn one. Now a request that arrives while a
round is in flight also starts the rest. In the simulator, 100 such requests took 100 rounds, and now take at most 75. On a loaded machine two
pairs of runs could not tell the difference (1,810 and 1,308 µs against the old server's 1,695 and 1,481).

At 8 × 3, with `io_threads = 4`, stock clients committed 96,000 a second at a p99 of 73, 50 and 164, for 190 µs each. Our own committed 120,000
at a p99 of 56, 629 and 78. That is four fifths at a similar tail, but neither held the bound. The difference is in the frontends: 75 µs against 28.

## What is not reached

- **150,000 a second at 8 × 3.** Offered 156,000, the cluster committed 135,000 to 141,000 at 132 to 137 µs each, and refused the rest. With
  scripts it committed 129,000 and 133,000 of 150,000, at 154 µs. The limit is the busiest leader's event loop. In its profile only `memmove`
  (15%, callers not found) is above 5%, and all system calls together are 5%.
- **100,000 a second at 60 × 3.** With scripts and standing by it committed 96,000 at 258 µs, at a median of 34 to 46 ms.
- **The final constants were not measured together** on a quiet machine. They combine the last two rows of the table on standing by, except
  that the delay stays a third of a save, and add the change to the rest.

## Tried for nothing

- **Delaying TCP's own acks** (`TCP_QUICKACK` off before each read): 363, 368 and 384 µs against 390, 366, 368 and 370.

## Afterwards

The final constants were [measured later](past-runs.md#one-machine-after-the-move-to-fixed-threads). 60 × 3 gained, and 8 × 3 lost: at 110,000 a second its tail doubled. I first blamed the batching, but a full round of 32, a delay of an eighth of a save, and four I/O threads moved the median by
2 ms at most and did nothing for the tail. Keeping the cluster off the core with the disk's interrupts removed it, in three pairs of three. So avoiding interrupts did pay on such a machine, and well below the peak. It stays removed, because it has shown no gain on separate machines, and `taskset` or
systemd's `CPUAffinity` does the same. The median's extra 4 ms is only partly explained.

The timed fuzzer ran for 200 s on each of nine machines with eight cores. Nothing crashed, but in 32 of 170 rounds a bystander waited over 250 ms (815 at worst), and five had an election. The old server was not run on such machines.
