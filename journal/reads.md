# Reads that neither starve nor throttle

Status: partly replaced by [polls](polls.md), which confirm a read without waiting for a round, and by [optimistic reads](optimistic-reads.md) of several shards.

**Problem.** A read of one shard must wait until no writer of its keys has a vote out. On a hot counter there always is
one, so a read that only waits starves. A read that holds writers back can deadlock with them across shards, and a
thousand such reads a second stop the writers altogether.

## Options

- **A rule of its own**: a waiting read holds back writers whose current stamp is above that of everything it waits
  for. It must be reconsidered whenever any stamp changes, and each simpler form of it deadlocks.
- **Put every read in the log.** Simple, but a sync and an entry for each read, and the booking workload reads as often as it
  writes.
- **A place in the order, but not in the log** (chosen). The read takes the leader's next stamp and stands in the same
  queues as a transaction. All votes cast so far are below that stamp, and later writers wait for it by the ordinary rule.
  There is no new rule, so there is no new deadlock. A read that finds no voted writer, as nearly all do, skips even this.

Each such place is a barrier: the writers behind it cannot vote until those before it are delivered, which takes at least
a message delay. So reads of the same keys *share* a place. However many come, a key sees one barrier at a time.

If the writer ahead is stuck on a dead shard, the reads must wait, but the writers behind them need not. The reads then
give up their place and take a new one a little later ([convoys.md](convoys.md)).

That has a price where everything is slow. At 60 × 3 on one disk a sound booking often takes longer than the 17 ms after which it counts as stalled, and the reads of a hot counter give way again and
again: their p99 was 145 to 351 ms, beside 45 for the writers. A patience of 35 ms gave 74 and 132 in two runs. The patience should follow what votes have lately taken, and does not yet.

## Late votes

**Problem.** An adaptive patience did not cure that. A read took a stamp above all proposals, and so waited for every add in flight, each of which waits for the syncs of
three shards. The slowest of hundreds sets the wait, and all later adds wait too.

| Option | Verdict |
| --- | --- |
| Let writers pass, and add up the outcomes of the votes that were out when the read came | Wrong, by reasoning: a writer that passed can be answered, and be followed by one that precedes a counted add on another shard. Some barrier is needed without synchronized clocks. |
| The counter's shard votes last, so that it knows each outcome as it votes | No read would wait. But a booking with two hot counters has two shards that each want to be last. |
| **Vote only once the stamp is final, and place the read just above the votes that are out** | Chosen. A vote is then out for a message delay or two, and a slow disk delays only its own transactions. |

Old (985cdc7) and new (e8f3830) in turn on 32 cores, p99 in ms, runs of 6 to 8 s:

| Hot counters | Reads, old | Reads, new | Bookings, old | Bookings, new |
| --- | --- | --- | --- | --- |
| 8 × 3 at 20,000 | 29, 29, 28 | 24, 24, 24 | 27, 27, 26 | 29, 29, 27 |
| 60 × 3 at 4,000 | 67, 691, 768 | **36, 41, 32** | 86, 67, 53 | 60, 71, 61 |
| 60 × 3 at 12,000 | 125, 155, 82 | 140, 92, 91 | 139, 135, 96 | 184, 160, 125 |

The writers pay a message delay, about 1.3 ms in the median at 8 × 3. **At 12,000 the bound is still missed, and the bookings' tail was worse in all three pairs.** There the 180 processes use 22 of the 32 cores, a sync takes
6 ms, and the median booking takes 40 ms. Reads are now quicker than bookings, so what is left is the cost of that machine's small batches.

Two mistakes, which tests found. Votes were first late for a while after a read had had to wait. But then no read had to, so the rule lapsed three times a second, with a long barrier each time;
now any read renews it. And a read placed below a writer whose vote had become void passed at once, was throttled, and was placed again, for ever and in no time (seed 4370).

## Confirming

After it is evaluated, a read waits for a majority to ack the leader's next round. That is the round that carries
entries anyway, so under load a read costs no message between replicas. A lease would save the round trip, 2δ of the
booking's 8 or 9, but would make fresh reads depend on clocks and on how long a process can be paused. We did not
build one.

Riding on the rounds turned out to make a read wait for the disk, and [polls](polls.md) replaced it.

## Reads of several shards

They go through the log, like any transaction, and so cost a sync although they change nothing. The way around that is to read
every shard twice, and to take the result if no version has moved in between. It needs no new rule at the leaders, but four reads of one
shard in two steps, and on a hot key it fails and must fall back on the log. Before building it I priced its parts, with
`redis-benchmark` against one node of 8 × 3 at 1 ms of delay, on 16 cores of a shared machine:

| | `GET`, which writes nothing | `MGET` of two keys, through the log | Reading twice, worked out from the `GET` |
| --- | --- | --- | --- |
| One client, median | 6.6 ms | 6.2 ms | 11 ms |
| 200 clients that pipeline 16, a second | 222,000 | 167,000 | about 55,000 |

A read of another shard takes four delays, two to get there and back and two to confirm. The multicast takes three, and its sync is shared with
everything else in the round. So the log is both quicker and cheaper, and I did not build the other. It would win only where syncs are very slow.
