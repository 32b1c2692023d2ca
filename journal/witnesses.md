# A read in two delays, and why no rate holds at 5 ms

Status: replaced by [Reads in two delays, again](two-delay-reads.md), which reversed the removal described here.

Witnesses have since [come back](two-delay-reads.md).

**Problem.** At 5 ms of delay no rate holds: the p99 was 61 at 2,000 a second. A cross-shard booking takes nine delays at best, and four of
them are its read: to the leader, a [poll](polls.md) of a follower, and back. A lease would save the poll, at the price of trusting clocks.

## The design

The client asks a follower itself, while its read is on the way to the leader, which ballot that follows. It tells the leader that it has such a
**witness**, and the leader leaves out the poll. The client uses the answer only if the witness names the leader's ballot, and otherwise reads again.

I had thought that this is simply safe, since leader and witness are a majority. It is not. The witness may speak long *before* the leader looks, and an
election may come in between. A deposed leader still learns outcomes from other shards. So it can show a write to `x` that committed after its successor's write to `y`,
and not that one: a state that never was. The cure is to skip the poll only if a majority holds every delivery that the read has seen. With a rule for five
replicas, that made four ways to get it wrong. Each was planted, and each was caught as a break of strict serializability.

It was built whole (c677f6a to ec03132): protocol, commands, client, simulator and `skein check`.

## What it gave

Machine A, in turn, three runs each of 12 to 15 s. Waits are in ms.

| | | Median | p99 | Cross-shard | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 8 × 3, 5 ms, 60,000 a second | Polls | 52, 51, 51 | 100, 99, 99 | 124, 123, 124 | 177, 174, 180 |
| | Witnesses | 39, 39, 38 | 71, 71, 70 | 97, 96, 95 | 197, 191, 183 |
| 8 × 3, 1 ms, 110,000 | Polls | 22, 22, 21 | 43, 36, 36 | 47, 39, 40 | 164, 150, 149 |
| | Witnesses | 30, 17, 22 | 90, 31, 57 | 97, 35, 63 | 156, 163, 165 |
| 60 × 3, 1 ms, 65,000 | Polls | 53, 51, 35 | 222, 232, 93 | 231, 240, 104 | 354, 350, 363 |
| | Witnesses | **14,441, 8,585, 7,815** | | | 1,288, 914, 858 |

The last row committed 15,000 to 25,000 a second, against 62,000. That machine was at its limit either way. One poll serves all of a leader's reads, but a witness
serves only one client's, so there are more packets. And when a witness is late the read is made twice, which I take to be what turned being slow into a collapse.
The two slow runs at 8 × 3 also had syncs twice as slow as the others, so they may say nothing.

## Why 5 ms still did not hold

The p99 of 70 and 95 is that of bookings that **began again**. The busiest train has 28% of a shard's bookings, and its fare changes once a second. A booking is caught if
it reads the old fare and is ordered after the change. That window includes the change's own wait for earlier cross-shard bookings, and comes to some 35 ms: 1% of the bookings.
And the median cross-shard booking took 48 ms and not 35, because rounds are paced, and summed up, as suits 1 ms.

So I took those away one by one. This is 25,000 a second at 5 ms, one run of 6 s each, **with the data in memory, so that a sync costs nothing**:

| With witnesses, and also | Cross-shard: median, p99 | Began again | CPU, µs |
| --- | --- | --- | --- |
| Nothing else (at 30,000) | 48.5, 92.6 | 0.93% | 171 |
| No busy rounds, so acks go straight to everybody | 42.4, 55.7 | 0.73% | 213 |
| And rounds 2 ms apart instead of 4 | 39.7, 50.7 | 0.66% | 255 |
| And a read waits for a writer that is only proposed | 39.7, 51.1 | 0.30% | 255 |
| The last, but with polls | 51.6, 57.9 | 0.64% | 260 |

Waiting for a proposed writer halves the restarts, and those that it saves wait about as long instead. At 1 ms it took them from 0.35% to 0.20% and left the p99 at 24.

## The choice

**Witnesses were removed** in the commit that added this page. With everything above, and no disk, 5 ms is just missed; with a disk it might hold at a few thousand a second. For that we
would keep a second rule for fresh reads, which only our own client could use, and which would have to be switched off, with two other things, by a measured round trip. A
deployment across regions that cares more for a quarter off its median than for the bound should look at it again.

## What came of it

The simulator's seeds were reshuffled, and one of 300,000 failed, with no witness involved. A replica that an operator has vouched for waits a second for the silent peer. It
measured that second from its last *progress*, so after each batch of the log that it copied it waited again. Nothing was lost, but a long log would have
taken many minutes, in the one case where an operator is already in trouble. Several million earlier seeds had let it finish in time. It is mended (9fbfebe), with a planted bug of its own.
