# Packets, wake-ups and syncs

Status: partly replaced by [pacing](pacing.md). Clocks that are reserved ahead, and summaries of acks, stand.

*Some or all of what this entry chose was removed later: see [One way to run](one-way-to-run.md).*

**Problem.** With 180 nodes on one machine, a booking cost 3,490 µs at the baseline, of which its own work is about 120. The rest
is what a *round* costs (one batch from a leader to its followers, with their acks), however little it carries: a dozen wake-ups of 20 to 80 µs each, four packets, three syncs. And each
transaction across shards adds packets between pairs of nodes that have nothing else to batch with.

Two 32-core virtual machines were used. On the first (AMD) the host at times took up to ten of the cores, which swamped most
differences at 60 shards; the second (Intel) was steadier. Waits are in milliseconds, at 1 ms of delay.

## Proposals to every replica, or clocks reserved ahead

In white-box multicast (the paper that [the design](../docs/design.md) starts from), a follower must hear the other shards' proposals in order to raise its clock. With reservation it saves its own
leader's proposal plus 100 ms instead, which nearly always covers them. Both were built, and switched by a setting.

| 60 × 3 at 42,000 a second, 7 s, Intel | median | p99 | CPU, µs | disk operations a second |
| --- | --- | --- | --- | --- |
| Proposals to every replica | 53 | 175 | 593 | 85,000 |
| Reservation | 30 | 65 | 557 | 55,000 |

One run each. I expected the packets to matter; the syncs mattered more, since each foreign proposal raised a follower's clock and
so forced a save of its own. The paper's form is in every commit up to 825aee9 and was removed in 297edb6. What reservation costs:
where clocks differ by more than 100 ms, a commit takes one more delay.

## Acks to every leader, or a summary from one

A *listener* is a node outside the shard that waits for its acks: another shard's leader, or the delegate.
Direct acks give 3δ, for three packets to each listener. A summary from the leader takes one packet and 4δ. A leader now does the
first when a round has fewer than three waiting for it, and the second otherwise. 141eae9 against the change (0e183c8), in turn,
12 s each, AMD:

| | Direct | Summary when busy |
| --- | --- | --- |
| 8 × 3 at 90,000: CPU, µs | 208, 191, 188 | 185, 180, 186 |
| p99 | 155, 42, 102 | 45, 38, 135 |
| 60 × 3 at 40,000: committed | 31,030, 32,046, 38,243 | 25,915, 38,386, 38,359 |
| elections | 277, 164, 242 | 150, 19, 5 |

A small gain, inside the noise at 8 shards.

## How often to send a round

- **Every millisecond** (the baseline) keeps several rounds in flight, each nearly empty.
- **When the last one is acked** (8ff535e) costs an idle cluster nothing. But under any load at all it runs as fast as the disk
  allows, so 180 logs saturate a shared disk at 15,000 bookings a second just as at 40,000.
- **And no sooner than three saves' time** (da68c76), unless 48 are waiting or there is only one client. At 42,000 a second the
  disk did 79,000 operations a second with no rest, 65,000 with two saves' rest and 55,000 with three, and a sync took 3.7, 2.7 and
  2.0 ms. The p99 did not tell them apart in single runs (59, 55, 65); the slack on the disk decided.

## A follower that stands by

A majority is the leader and one follower, so under load the other gets its blocks every 20 ms (0d3956d). That is also the hedge: if
the prompt follower stalls, the other overtakes it with its next batch. Against no standby and no summary, in turn, while a compiler
ran on the machine: a median of 26.5, 26.6 and 32.9 against 30.0, 34.8 and 104. On a quiet machine one pair showed no difference in
waits (p99 65 against 55), and 55,000 disk operations against 67,000.

On separate machines, where disks are not shared and any follower may lose its CPU for a moment, 20 ms of standing by should lengthen the tail. So
I tried six saves' time instead, which is 2 or 3 ms there (e02ea57, removed in 1f02fdd). The p99 at 60 × 3, runs in turn:

| | 20 ms | Six saves |
| --- | --- | --- |
| 37 machines, 150,000 a second, 60 s | 64, 131 | 58, 55, 80 (and 81 with a kill, 69 with a pause) |
| CPU there, µs | 295, 305 | 313, 318, 322 |
| One machine, 42,000 a second, 12 s | 60, 54 | 142, 65 |

The run of 131 had a machine that lost half its cores. So it may help a little there, not enough to hold the bound, and it costs 6% of CPU and hurts on
a shared disk. It deserves another try on steadier hosts.

## Naps

A thread that is woken all the time can sleep a moment, ignoring its sockets, and then serve what has gathered (ca6e25d). At 8 × 3 near 105,000 a second:

| Longest nap | CPU, µs | median |
| --- | --- | --- |
| none | 155 | 18.4 |
| 0.3 ms | 129 | 19.1 |
| 0.8 ms | 117 to 126 | 24 to 26 |

A request meets a dozen naps, not the four that I had counted, and the p99 is about twice the median because a change of fare makes a
booking start again. So 0.3 ms. My first form napped whenever wake-ups were frequent, which would have made a lone client on a fast
network several times slower; it now naps only with eight requests under way, and for a tenth of their wait at most.

## What failed

- **Followers saving on the event loop**, to spare two wake-ups (0e9c142, removed in 825aee9). The saver's CPU vanished and the loop's
  grew by as much: 557, 543, 536, 546 µs with it, and 527, 549, 547, 567 without. And a hung disk hung the whole node.
- **Checkpointing a slow log sooner**, so that its files are reused instead of zero-filled (42c0282, removed in 027fe24). Writes fell
  from 391 to 245 MB/s, but saves of over 15 ms rose from 14 to 760, and the p99 from 45 to 61.
- **Letting the timer sweep run late**, to save a wake-up. A transcript showed it made a failover 6 ms slower (removed in 224cda8).
