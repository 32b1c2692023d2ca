# Crowds, conflicting scripts, and the burst after a failover

Status: current.

**Problem.** After [one age and one deadline](deadlines.md), four things were still wrong. Figures are from `skein sim --load` unless they say otherwise.
Reshuffling a run's random numbers moves a mean recovery by about 80 ms and changes which seeds miss, so smaller differences mean nothing.

| | Before (dc6375a) | With these changes | At 33f7008, with [passive leaders](passive-leaders.md) and more |
| --- | --- | --- | --- |
| `crowd` 0 to 53: seeds with refusals | 22, 30, 34, 48, 52 | none | none |
| `scripts` 0 to 7: seeds that miss the recovery | 6 (33f7008 with the rule off) | none | none |
| `transfers` 0 to 119: misses | 17, 26, 35, 73, 76, 115 | 32, 35, 76, 115 | 28, 35, 85, 105, 115 |
| `transfers` 120 to 199: misses | 6 | 5 | 6 |
| mean recovery of all 200 | 702 ms | 679 ms | 700 ms |
| `hot-key` 0 to 11 and `large` 0 to 7: misses | none | none | none |
| Lines of queueing code without tests; without comments and blank lines too | 2,036; 1,530 | | 2,026; 1,526 |

So crowds and scripts are mended, and **the drawn transfers miss as often as before**. Seeds 28, 85 and 105 now run at a higher rate, because their capacity measures higher. The lines are counted as in
[the last entry](deadlines.md); bcd9f09 has 2,039 and 1,560.

## A crowd was refused because windows are not fair

400 clients on a pair of keys that commits 975 a second wait 410 ms if they are served in order, and the deadline is 700. Each node needs a share of the key in
proportion to its clients, and AIMD gives equal shares at best. With 180 nodes even windows of one are too many, so the leader's refusals became a lottery.
Three earlier rules had each narrowed the spread a little: a floor under the window, slower growth under congestion, and a higher limit at the leader for old requests.

The leader cannot favour an old request that still waits at its delegate. So now **an old request bypasses the window**, and the first two rules are gone. All nodes
release their requests at the same age, which is first come, first served across the cluster.

| Variant | Crowd | Hot pair at three times its capacity |
| --- | --- | --- |
| Bypass at half the deadline unless the queue is overloaded; the leader allows four times its limits | 2 of 10 hard seeds fail | not run |
| A queue under 128 is never overloaded | none of 4 fails | 411 to 845 a second, from 811 to 936 |
| Overloaded means many *recent* arrivals for each answer | none of 6 | one seed under 500 |
| The same, with twice the leader's limits | 1 of 7 | none under 500 |
| **At 40% of the deadline, with three times the limits** (chosen) | none of 7 | none under 500 |

The first row failed because a node with a narrow window took its long queue for an overload, served the newest first, and so kept its window narrow. Length cannot tell
a crowd from an overload, but arrivals can: a crowd sends one request for each answer.

**Our first clean version collapsed `transfers` 75** (eight of 60 accounts in each request) to 22 answers a second, with 1,063 transactions open. Each of many short queues
looked calm, and all were bypassed. So nothing is bypassed while a node has queues at more than four keys, or any overloaded one, and at most four requests for a key go in a sweep.

After a shard is paused for 0.8 s, other clients time out, and for 2 s the crowd has the short deadline and is refused. In four seeds the refusals ended within a second of that.

## Scripts kept each other stale

A script that reads two shards is valid only if neither key changes between its last answer and its next certification. So each key commits about once in that interval,
and the interval grew with the backlog: every run queued at the leaders, and then at the key's window, behind all the others. The windows made it worse, since
a run that has waited is certain to be stale. [Backing off](scripts.md#what-did-not-help) had not helped.

What is needed is few scripts at a time, each retrying at once. For 40 accounts that is about one on each of 24 nodes, and not one for each key on each node.

| Variant | Recovery after all nodes pause for 1 s; a shard is down for 3 s; three times the rate |
| --- | --- |
| As before | never; never; never |
| One window on each node for all scripts on contended keys, which every repeated run bypasses | never; never; 0.1 s |
| **Only a run whose script holds a slot bypasses it** (chosen) | 1.3; 1.3; 0.4 s |
| The same, narrowing at a script's second lost conflict and not its third | 1.3; 1.6; 0.5 s |

In the second row the thousand scripts that had already begun went on until they gave up. A key counts as contended only if a starved script *overwrites* it, so a booking
that loses to a change of fare does not slow its train. We also considered letting a stale vote weaken its lock to a read, and left it, because that touches the safety rules. Clients that use `WATCH` gain nothing:
their reads and their retries are not the node's to schedule.

## Bystanders were late after the failover, not during it

We guessed that attempts for the silent shard filled the windows. But in seeds 17 and 73 the late bystanders arrived around and *after* the election, when all that had been held went out at once to leaders that were 85 to 95% busy.

| Variant | Mean share of prompt bystanders in seeds 17, 26, 73 and 90, two shuffles |
| --- | --- |
| As before | 98.5%, 96.6% |
| **Held requests go only while no more than the recent peak is in flight** (chosen) | 99.6%, 98.5% |
| Only below half of that peak | 99.5%, 99.4%; a steadily busy node would hold them to the limit of 350 ms |

Letting new requests pass them in a window's queue did not mend 17 or 73, because the queue that matters is the leader's. Other cut leaders still make 4 to 11% of the bystanders late (seeds 130 and 169).

**Seed 140 has another cause, which is not mended.** A shard died when two delegates had just learned their outcomes, and the other leaders had not. Those keys stayed in doubt for the whole outage, though their clients had
been answered. A leader could ask the delegate, if that kept its outcomes. Seed 26 looked the same, with all its late requests on one account. It passes now only because its random numbers have changed.

## Slow recovery

A quarter of the busiest leader's time in seed 35 went into sweeps, which visited every queued request, and every claim of every waiting transaction, each 3 ms. A sweep now looks only at the old end of a queue,
and at claims only while something is in doubt. That halved it. Seed 35 recovers in 1.6 s instead of 2.3, but **its goodput is 76 to 79%**, from 69. Seed 115 takes 2.3 s, just within its clients' backlog.
**Seed 148 misses even that**: its leaders are full, and after the pause they first run the requests of clients who have gone.

None of these moved the mean recovery of the hardest seeds by more than the noise, so none was kept:

- A second window on each shard for requests with hot keys, or letting those narrow the one window when many keys are hot.
- Warning of a key at a third or a half of the wait, and other rates of growth, longest pauses and first sizes of a key's window.
- Half or twice the delay that a shard's window tolerates.
- Newest first whenever clients are impatient.

Always serving the newest first gained 100 ms of 1,600, and starves a crowd. Holding impatient clients' requests for 400 ms instead of 150 lost 350 ms.

## On real processes

[The figures](past-runs.md#hot-keys-and-overload) are on the page about performance. Our first runs gave the clients four cores, of which the generator used two. At high rates those two threads
then did nothing but reopen connections that had timed out, and goodput fell below 10% with the leaders idle. `--drivers` now sets their number.

**Recovery from ten times the capacity is not mended.** We blamed the 150 ms deadline of impatient clients, which has each connection retry five times a second. But with 300 ms, 2 × 3 on three cores of a busy machine
served 4,900, 4,100 and 6,000 a second, against 5,700, 6,800 and 6,200 in alternating runs.

Scripts drained their backlog at about 720 a second on a quiet host, where the simulator has 1,400. On a noisy one it was 200 to 450, which is less than was offered. The rate of optimistic commits on a key falls with the round trip, whatever the window.

## Less code

A delayed refusal had its own queue and timer. It is now one more thing that a request can wait for, and the request is sent if its shard has returned by then. A key's window and its pause are one number.
We also tried to drop the cap on the queue of a shard's narrowest window, but a test of fairness relies on it.
