# Timers from measurement

Status: current.

## The problem

The timers were constants plus multiples of the *injected* delay. A real deployment has none, so on a 5 ms network it ran with the timers of a network that takes no time, and
the benchmark never showed it. And a paused or cut-off leader was replaced only after 150 ms of silence, so its shard committed again after 170 to 215 ms. The aim is 100.

All runs on real processes here are of 4 × 3 on eight cores of a machine that others kept at a load average of 25 to 65. Steal was under 1%. Old and new alternated. The waits are
therefore poor and vary much, and nothing here was run at the rates of [the benchmark](past-runs.md), or on separate machines.

## What is measured

Ten times a second a replica adds a ping to a message that it sends anyway, and it times its saves ([`measurements.rs`](../crates/protocol/src/measurements.rs), `5857c7e`). With R the least round trip
of the last 5 to 10 s, S the smoothed sync time, and L twice the sum of what queueing and a sync seldom exceed (each the smoothed value plus four deviations):

| Timer | ms | With 1 ms of delay and a quick disk, then and now |
| --- | --- | --- |
| Doubt a leader, chase; twice this, resend | L, but 50 to 100; + 4R | 58 |
| The least patience with another shard, and the unit of a key's queue | 12 + 2.5R + S | 17 |
| Hold a request before refusing it | 700 + 12R | 724 |
| Probe | 10 + R | 12 |
| Linger | 20 + R + S | 22 |
| The longest election timeout | 150 + 2R + 2S | 154 |

R counts for 175 ms at most and S for 24, and R is 10 ms until it has been measured. Of the designs below only the last was built.

- **Time the appends' acks.** That needs no new message. But it mixes the sync with the network, and says nothing of other shards, or to a sole replica.
- **An estimate for each pair of nodes.** At 60 × 3 that is 10,000 pairs to keep fresh. With one for each node, a cluster that is part near and part far gets the near part's
  queue bounds. Only the retry timer, and the leaders' own measure of how long stamps take, follow the far part.
- **Let every timer follow the smoothed round trip.** Patience is also the target for the length of queues, and queues lengthen round trips. With a factor of 2.5 that loop runs away.
- **The least round trip for bounds on queues, and the smoothed one for waits for an answer.**

Only the last ping's answer counts, and a sample counts for at most twice the estimate, so a pause or an outage hardly moves it.

### Real and injected delays

The kernel had no `netem`, so the real delay came from a TCP proxy in front of every port. It is one more process to wake on busy cores, which adds about a tenth to the waits.
Hot counters at 5,000 bookings a second, for 10 s; two runs at 5 ms:

| Delay, ms | | Measured R, ms | Chased: old, new | Abandoned: old, new | Counter reads' p99, ms: old, new |
| --- | --- | --- | --- | --- | --- |
| 1 | injected | 2.2 | 59, 8 | 54, 4 | 33, 35 |
| | real | 2.3 | 74, 0 | 78, 1 | 40, 41 |
| 3 | injected | 6.3 | 87, 8 | 28, 4 | 60, 56 |
| | real | 6.3 | **749**, 28 | **236**, 51 | 67, 71 |
| 5 | injected | 10.3 and 10.4 | 86 and 14, 54 and 74 | 40 and 18, 1 and 2 | 83 and 82, 77 and 79 |
| | real | 10.3 and 10.4 | **478 and 862**, 54 and 54 | **136 and 115**, 82 and 6 | **542** and 84, 102 and 89 |

The timers are now the same either way. More is still abandoned behind the proxy. I put that down to its stalls, but have not shown it. In the simulator, conflicting transactions commit with no doubt, chase, resend or abandon at 1 to
40 ms of delay, and with syncs of 4 to 20 ms; with either measurement switched off they do not.

With 4 to 6 ms added to every sync of real processes, six pairs of such runs abandoned 17 to 60 of 50,000 transactions, and the old code 8 to 1,253. That is no clear gain, for leaders already followed the time that stamps take. In one
new run and two old ones the counter reads' p99 was over 600 ms. I did not find out why.

## Noticing a failed leader

I meant to let the timeout follow the gaps between heartbeats, from a floor of about 60 ms. That would have broken a promise. Heartbeats come from the event loop, and [one legal transaction](cost-limits.md) can hold
that for as long, on a cluster that has seen no gap at all. A leader could warn its followers before expensive work, but it does not foresee a flood, or a wait for a core.

So silence only raises a question ([`detector.rs`](../crates/protocol/src/group/detector.rs), `e722709`). After 35 ms of it a follower greets the leader's process on a new connection, which another thread answers. With no answer in
15 ms and three round trips it canvasses: 57 ms in all at 1 ms of delay. With an answer the leader gets 300 ms, twice what it had. The greeting existed already, so this took ten lines of the server. The injected delay does not apply to it, but the time allowed is the same.

A host that stops the whole process makes the answer late. The time for an answer therefore grows by three times the worst lateness, which is halved every minute, up to the old timeout. A node also keeps the old timeout for its first 5 s.
The client now starts its search after 50 ms of silence, not 100.

| Commits again after, ms | Old | New |
| --- | --- | --- |
| Pause, at 10,000 a second | 181, 178, 200 | 77, 77, 76, **101** |
| Cut | 186, 188, 185 | 78, 91, 75 |
| Pause at 5,000 a second, with a real 1 ms | | 95 |
| with 3 ms, injected and real | | **111**, **150** |
| with syncs of 6 ms | | **109** |

So 100 ms is met with about 1 ms of delay and a quick disk, and not beyond. An election and a commit take some seven round trips and four syncs after the timeout.
Two earlier pauses behind the proxy stalled everything for 2.5 s, because the proxy blocked on its write to the paused node. I gave it larger buffers and repeated them.

| Needless elections | |
| --- | --- |
| 8 × 3 idle for ten minutes, on the cores of the runs above | None. 221 checks; the timeouts ended at 56 to 81 ms |
| 15 of the largest transactions, one a second, on a quiet shard | None. Each follower checked 15 times |
| The event loop of a locked cluster's leader stopped for 200 ms, eight times | None |
| `skein fuzz`, two runs of 75 s | None; the old code had one. Both missed the bound on waits, on these cores |

**The price.** The first stall of a whole process for more than 30 to 55 ms, on a machine that was quiet, now costs an election. Its late answer then prevents the next. And a leader whose event loop hangs while its process lives is replaced after 300 ms, not 150.

## In the simulator

Its replicas are not told the delay either, and its hosts answer checks unless they are paused or out of reach. 200,000 fresh seeds passed. Seven planted bugs are caught by the plays in `timers.rs` and
`detection.rs`. The new seeds lost an old bug, a restart without a fence, which only one seed in 25,000 had caught. It now has a play.

Of load seeds 0 to 699, **49 miss the bound on recovery, and 40 did before** (`169ccdd`). None has an election under overload. Among the first 400, ten fail only now and four only before. All ten had recovered in 1.3 to 2.0 s of
the 2 allowed, and two now run at a quarter more, since their trials found a higher capacity. That may be chance, but each hundred seeds had as many failures as before or more, so a small loss is not ruled out.

## Without the memory holder

Linux frees a killed process's memory before it closes its connections, so each node had [a child that shared its memory](separate-machines.md#where-a-kills-time-goes). That was unsafe code, and is gone (`985cdc7`). A dying process
answers no check, so the timeout above now bounds the wait. A panic shuts the sockets down itself before it aborts.

| Commits again after a kill, ms | With the holder | Without |
| --- | --- | --- |
| Nodes of about 80 MiB | 47, 35, 38 | 77, 82, 56 |
| Nodes of about 450 MiB | 33, 48, 46 | 92, 73, **136** |

A kill now costs what a pause does, about 40 ms more than before.
