# The frozen job on 180 machines: passive leaders, and fewer restarts

Status: a record of measurements. Passive leaders were rejected later.

Passive leaders have since been deleted, because they [left acknowledged writes locked](bugs/acknowledged-write-stays-locked-on-a-healthy-shard.md).

**Problem.** In the frozen style the target was missed on separate machines, with a cross-shard p99 of 50 to 77 ms. A cross-shard booking makes ten
hops, and there a hop gets slower with each machine's packet rate. At 60 shards a leader talks to 59 others, each about 50 times a second, so almost no two messages
between leaders share a packet.

This was the first time that we had the target's own shape: 180 machines of two cores, and ten of four for the load generators. All are virtual, their network
is a tunnel on the same cores, and the median machine lost 0.13 of a core as steal time (the worst server 0.9, the worst generator 1.9). Waits are in ms.

## Method

Whole runs on such machines differ by more than most changes do. So a throwaway build (4b0ff04) switched among variants in shuffled slices of 0.7 s, by the wall clock, and the
generator sorted each cross-shard booking by the slice in which it was due. A median is then good to about 3%, and a p99 to about 15%. Both runs offered 157,000 a second to 40 million riders, and their audits were clean.

| First run, 60 s | Median | p90 | p99 | Packets a second from a server |
| --- | --- | --- | --- | --- |
| Unchanged | 22.1 | 44.6 | 98 | 4,230 |
| **Only the delegate concludes, and passes the outcome on with its next packet** | **18.1** | **35.3** | **68** | 3,590 |
| The read index goes to one follower, and to both after 3 ms | 20.3 | 40.1 | 78 | 3,610 |
| `TCP_QUICKACK` off after each read | 21.0 | 40.0 | 70 | 3,860 |
| No batching delay | 21.3 | 41.2 | 77 | 4,180 |
| Rounds at most every 2 ms, not 1 | 22.1 | 45.5 | 108 | 4,140 |
| The same, and read indexes too | 22.2 | 46.2 | 100 | 3,900 |
| The client writes once a millisecond | 22.6 | 45.4 | 83 | 3,930 |

Half of all bookings over 50 ms belonged to the busiest shard, whose reads took 19 ms against 5 elsewhere. Yet bookings that only paid there were hardly slower than others, so
the cause lay between that leader and its client. The node had taken the client's one connection for a flood, and moved it to a thread of low priority, which starves on two busy cores. No run
on eight-core machines could show that. The second run had that priority put back for that run.

| Second run, 45 s | Median | p90 | p99 |
| --- | --- | --- | --- |
| Unchanged | 19.4 | 36.6 | 69 |
| **Outcomes passed on** | **16.6** | **30.3** | **53** |
| And `TCP_QUICKACK` off | 16.3 | 29.2 | 56 |
| And the read index to one follower | 16.5 | 32.1 | 62 |
| Those three, and no batching delay | 15.6 | 28.9 | 52 |
| Those three, and rounds to one follower | 16.8 | 31.7 | 65 |

So one change paid twice, and the others were dropped. I had expected much from TCP's pure acknowledgments, but they are only 18% of the packets. And every variant that saves
packets by making a booking wait for them lost what it gained. The outcome for the wallet's shard is the one message that nobody waits for.

## Passive leaders

The experiment made every leader wait for the delegate. That cannot be the rule. A key that is hot at one shard would then take a round trip for each transaction, where
today its leader has the others' votes in hand and concludes as fast as it can certify. And a leader takes a transaction for stalled after about 18 ms, which is less than the outcome may linger.

| Design | |
| --- | --- |
| Senders linger, unless the receiver has lately asked them to hurry | Needs a new message and a timer for each link. An idle receiver cannot know that it will be kept waiting, so all its stall timers must allow for it. Not built. |
| Ask for the outcome only when somebody waits | One query for each transaction on a hot key. Not built. |
| **The receiver chooses, in its proposal** | One flag. Senders have every proposal before they vote. A leader that is idle, or has met contention in the last 130 ms, behaves as before. |

The existing status query does the rest, both for a request that comes to wait and for a delegate that has died. So no safety rule changed: a passive leader learns the same
outcome later, by a message that it could always have got. A busy pair of leaders now commits with two packets where it took three, and three shards with six where they took ten,
plus the outcomes that find no packet to ride on within 30 ms.

What it costs: the first request that meets a passive transaction's lock waits one more round trip. A passive leader's time to the final timestamp says nothing of the network, so it gives the stall timeout no sample.

## Restarts after a change of fare

A new fare waits for the bookings that have checked the old one. Meanwhile reads were still given the old fare, and each led to a booking that was sure to be declined, and to begin again. [Earlier](witnesses.md) I tried letting reads wait for any proposed writer, and saw no gain at 1 ms.
It would also make a hot key's reads wait for its whole queue. The rule now is narrower: a read waits for a writer of one shard that itself waits only for transactions which have read that key.

8 × 3 on one quiet machine of 32 cores, in turn, three runs each:

| | Without | With |
| --- | --- | --- |
| 3 ms of delay, 52,000 offered, 15 s: bookings that began again | 0.88%, 0.84%, 0.84% | 0.53%, 0.54%, 0.55% |
| Cross-shard p99 | 67.0, 48.6, 49.6 | 47.6, 48.2, 48.9 |
| 1 ms, 90,000 offered, a paused leader, 20 s: cross-shard p99 | 78.2, 45.7, 52.7 | 38.4, 45.0, 45.2 |
| Bystanders' p99 | 35.5, 31.3, 33.9 | 28.8, 31.1, 29.2 |

I had feared for the bystanders, whose reads can now wait behind a fare that waits for a stuck booking. They did no worse. At 3 ms the gain is in slack: near 1% of restarts, the p99 jumps to that of a booking made twice.

Two other ways were not built. The decline could carry the new fare, so that the client need not read again, but that changes the job. And a delegate could decline without asking the other shards, which saves two hops of twenty.

A cost that the simulator's load seed 140 may be showing: when a whole shard dies, the outcomes that its leader had not yet passed on stay in doubt until it is back. That is up to 30 ms of
its transactions, where it was one message delay. I did not establish that this is that seed's cause.

## The result

[The runs](past-runs.md#the-target-on-180-servers) were on a second cluster of the same shape, with 16 generators. On one seed and without an archive, the cross-shard p99 went from 81.5 to 52.7, and half as many bookings began again.
But bcd9f09's other run had 59.5, and the new code's nine range from 45 to 91. So whole runs do not show the gain beyond the noise; the slices above are the evidence for it. A booking takes 8% more CPU than at bcd9f09, and 15% more beside the archive.

What makes the tail now:

- **Starved machines, and often a generator's.** In the second sliced run, nearly a quarter of the slow bookings came from the one generator that had lost 1.5 of its 4 cores, and as many from the busiest shard. In the later runs the only standard one that held
  was the one whose worst generator lost least.
- **Transfers of leadership,** two or three a second, each of which stops a shard for 11 to 30 ms. I suspected the return to the preferred leader, but their number stayed high after its wait had doubled several times. I did not try other thresholds, because whole runs could not have told them apart.
- **Bursts that I did not trace.** The last three runs each had seconds that were far slower than the rest, in one with a p99 of 169 ms over 5 s. They came late, with the most data on the disks, so compaction is a suspect beside the hosts.

The busiest leader's machine is two thirds busy, half of it in the network's tunnel. Ten hops leave little slack on such machines; a script makes six.
