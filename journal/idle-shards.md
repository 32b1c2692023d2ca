# Idle shards

Status: current.

**Problem.** 999 idle nodes on one machine took 8.5 to 9.4 cores, and each reserved 80 MB of disk, so `skein up --shards 333` filled the disk.
The aim is 3 cores and 5 GB, without a slower failover for the first request.

## Where the time went

`scripts/idle` reads each thread's time and wake-ups from the scheduler. 60 nodes with 1 ms of delay, on a machine that was busy with other work. For each node and second:

| Thread | Before | Why | After |
| --- | --- | --- | --- |
| Event loop | 6,200 µs, 122 wake-ups | 40 heartbeats, their acks, pings, and a timer for the added delay of each | 940 µs, 19 |
| Main | 970 µs, 25 | Each of three ports had a timer of 250 ms, to notice a pause of the process | 335 µs, 9 |
| Space monitor | 509 µs, 10 | It asked the file system for free space every 100 ms | 30 µs, 0.5 |
| Log writer | 174 µs, 4 | One save a second, which finds a hung disk | the same |
| Quarantine | 125 µs, 5 | It looked for a new origin every 200 ms | 15 µs, 0.5 |
| Five others | 157 µs, 4 | | the same |

A wake-up of a cold thread costs about 50 µs in this virtual machine, whatever it does. So the work was to count wake-ups.

999 idle nodes now take **1.55 cores and 3.98 GB** (one run on 32 quiet cores; the main thread's figure above is from that run). On a machine at a load of 60 each wake-up cost twice as much.

## Heartbeats

| Option | Verdict |
| --- | --- |
| Quiesce, as CockroachDB and TiKV do: no heartbeats at all until a proposal or a message wakes the group | Not built. It is a new state, and needs a second failure detector for nodes. Both projects have had groups that slept with a dead leader or a lagging follower. It pays there because a node has thousands of groups; here it has one |
| One heartbeat for each pair of machines | Not built. Nodes are separate processes |
| An interval that follows the rate of requests smoothly | Not built. A delegate that trusts a leader suspects it only after 58 ms, and until then the followers know of nobody who waits. By arithmetic a lightly loaded shard would then fail over in about 115 ms |
| **Two intervals, and the leader says which is in force** | 25 ms, or 250 ms once nobody has needed it for 2.1 s |

The 2.1 s are not arbitrary. A delegate already [asks all replicas who leads](verifying-leaders.md) before a write, unless it has heard the leader in the last 2 s. So a write either finds the shard at the full rate, or
its question reaches the followers, which ask the leader for a heartbeat and expect it in a round trip. From there the [detector](timers.md) is unchanged, and each follower checks the leader for itself.

I first meant a follower to grant a pre-vote whenever it had not heard its leader for the usual time. That needs no new message, but on an idle shard it is nearly always true, so one follower with a broken link could have deposed a sound leader every second.

In the simulator the first write after a crash, a pause or a cut commits within 100 ms, from either kind of delegate and at 14 phases around the change. **The first read takes up to 150 ms**, because a read does not ask who leads first. With nobody waiting,
a failed leader is replaced within 350 ms. A client that is connected to the failed leader itself wakes the followers with the `INFO` by which it searches. So a monitor that polls `INFO` more often than every 2 s keeps a shard at the full rate.

The simulator draws both new timers for each seed, and shards become idle about nine times in a run. What it and the directed tests found:

- **A leader counted a follower as silent since its last ack.** With long intervals that would have ended leaderships and excluded sound replicas. Silence now counts from the first round that is unanswered.
- **Followers stayed one block behind for good** (ten seeds of 30,000). A leader logs a little by itself, and each idle heartbeat carried a new block with the commit index of the last. A round with an uncommitted block is now never an idle one.
- **A replica whose cut had healed waited 250 ms for its readmission.** A pre-vote now wakes the shard.
- **A preferred leader that stalls now and then was given the lead back**, because its stalls fell between heartbeats. A shard is not idle while that replica is on probation.
- **A hung disk was reported late** (storage seed 437), because only a heartbeat woke a follower to probe it. The probe now has its own timer, one more wake-up a second than in the figures above.
- **The least round trip was remembered for too long**, as pings ride on heartbeats. Its periods are now 4 s instead of 5.

A test on real processes failed too: a token ran twice. Its followers had been sent `SIGSTOP`, but that takes effect only when the main thread gets a core. With three busy loops on its core, a node answered 66 of 100 `PING`s that were sent after the signal. The transaction
can thus have committed at once, and its token rightly expired. I did not catch that run in the act. `skein fault pause` now waits until the process has stopped.

## The reserve

The reserve had two jobs in one number: the free space at which a node counts as full, and the size of the file that no other program can take. The first costs nothing and is unchanged. The file now has 3 MiB plus 16 times the data, up to its former size.
So a node that fills its own disk behaves as before, and so does one with more than 5 MiB of data. What is given up: if another program fills the disk of a nearly empty node, just as a burst of several megabytes arrives, that burst waits for room.

A fixed margin of 4 MiB would have been simpler. But it comes to 5.0 GB with the log's segments, and it is too little for a busy node.

## 999 nodes under load: not solved

2,000 bookings a second for 20 s, a leader killed, and every node asked for the slot map once a second. One run each on 32 quiet cores, with clean audits and every booking answered:

| A shard is idle after | p50, ms | p99, ms | Cores: event loops, log writers, main threads | Commits again, ms |
| --- | --- | --- | --- | --- |
| 2.1 s, as built | 851 | 5,325 | 18.9, 3.3, 2.9 | 141 |
| 0.1 s | 15 | 338; 39 to 85 in each second after the second | 15.7, 2.7, 2.5 | 140 |

Neither held. At this rate a shard is needed several times a second, so it never becomes idle, and the machine is saturated. Heartbeats are the smaller part: the shorter time saves three cores, and would slow the failover of every lightly loaded shard.
I did not profile the rest. Two leads: the nodes had received three million messages of the kind `group`, which I take to be the recovery questions of nodes that wait to be initialized (each wakes every 10 to 20 ms, enough to overwhelm a machine that is
already busy); and leaders sent 14,000 status queries for about 12,000 bookings across shards.

## A third interval, for busy shards

With 100,000 bookings a second on 8 × 3, a failover after a pause went as follows.

| Step | ms |
| --- | --- |
| Silence, until the followers check the leader's process | 35 |
| The check times out | 23 |
| Pre-vote and election | 9 |
| The first block commits, and the store catches up | 10 |
| The client finds the leader, reads, and commits | 17 |

The first and the last row follow from the timers and the total; the others are from `SKEIN_LOG=info,skein::failover=debug`. The client now polls for a new leader every 3 ms instead of 10.

A busy leader sends a round every few milliseconds, so I let it announce an interval of 10 ms. The shard then committed again 77 ms after a pause, 78 after a kill and 93 after a cut, against 94 after a pause without it (one run each, and none held
that rate). Ten minutes at 85,000 a second had no election. But the run with the pause had a second election that I could not explain, and on a noisy machine it made five times as many checks. **It was not kept** (1eaa053).
