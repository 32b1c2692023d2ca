# Overload in the simulator

Status: current.

**Problem.** One shard that was down for a second could take a real cluster down for good ([the workloads](transfer-workloads.md)), and
millions of simulated runs had never shown it. They could not: work took no time, and a run had a few dozen requests.

## The cost of work

| Option | Verdict |
| --- | --- |
| Charge the time that the host really took | Exact, but a seed would no longer replay. |
| Price only inputs and effects | Needs nothing from the protocol, but a scan over 10,000 open transactions is then free. |
| **Price those, and steps that the protocol counts** | Chosen. A count is one addition to a field. A loop that nobody counts is still free. |

The count is not behind a feature flag, because the simulator ships in the server's binary. The server's admission queues moved into the
protocol's crate, for a copy in the simulator would soon have differed.

The prices are estimates, set so that a leader spends about as long on a transaction as the 27 µs [that were measured](hot-leader.md). With them 8 × 3 holds
110,000 cold transfers a second, which is about 27,000 for each leader, at a p99 of 7 ms. Before their faults the two named workloads have 8 ms, against 12.5 on real nodes.

A run at full size takes from ten seconds to a minute. So processors are slowed, and rates and limits divided, by up to 16, while the timers stay. That keeps the
cost of a linear scan and understates a quadratic one. Hot keys get no slower, so more workloads are bound by the processor than at full size.
A finding should be confirmed at full size before a design is changed for it.

## The convoy, reproduced

These are the two named workloads at full size (8 × 3, 40 accounts, 8,000 requests a second) on the scheduler of 97700c9, in the third second after the fault.

| | `tight-accounts` | `cross-shard-reads` |
| --- | --- | --- |
| Answers a second | 3,300 to 4,600 | 2,700, then 184 |
| Requests waiting | 16,000, which is the clients' limit | 16,000 |
| Most open transactions on a node | 770 | 4,230 |
| p99 back within 50 ms | no | no |

Scaled down, both fail too, and so do 147 of the seeds 0 to 199. The real cluster went on into a loop of elections. These two runs did not, in the three seconds
that they last after the fault, though some seeds with busier leaders lost theirs.

## What it found in the new scheduler

| Scheduler | Seeds that fail |
| --- | --- |
| The old one | 147 of 200 |
| Queues bounded at keys, and windows for hot keys | 31 of 140 |
| The same, with an experimental cap of 384 attempts for each delegate and shard, and refusals not counted as quick | 7 of 140 |
| Windows sized by delay with a slow start, and chases and resends rationed | 44 of 665 |
| Reads of several shards may be given up, and delegates are warned of congestion | 57 of 944 |
| The newest first at a key that is far behind, and a shorter target delay | 75 of 1,690 |

**A second collapse, which needs no hot key.** With queues bounded at keys, both named workloads recovered, in 0.1 and 0.6 s. But where a leader's processor was the bottleneck,
all that had gathered during the fault was sent at once. The leader's input then waited for longer than the timers, every transaction was chased, resent and abandoned, and that work kept the
queue long. At full size, 3 shards with 4,800 accounts fell from 65,000 answers a second to between 2,000 and 8,000 after a pause of 1 s, with 600,000 messages unread. Of 16 failing seeds, a cap on the
window cured 15, later chases 8, not counting refusals as quick 7, and more patience 5; one passed anyway. The cap also lowered the capacity of six.

**What still fails** misses only the bound on recovery. In the last row no seed broke safety or a bound on work, or lost a leader to overload. The causes come from experiments on 32 failing seeds of the last row but one.

- *Resends cost more than first tries.* Nine in ten of those seeds send their first try to the leader, and their capacity is measured so. A client that is refused returns through another node, which costs
  the leader more. Sending resends to the leader too cured 21 of the 32. Taking eight times as many requests in a turn cured 8, and a shorter target delay 13.
- *Arithmetic.* Clients that persist for 1 s hold a second's traffic, which takes 2.3 s to serve with 30% to spare. Most of the remaining failures have such clients. The bound has been left as it is.

## Mistakes

- My first check for a drained cluster looked at one instant, and so failed 24 of 200 seeds in which a leader happened to be logging what it had forgotten. It now waits for a quiet instant.
- I first limited what a turn reads from a peer by messages and not by bytes. A deposed leader then read 290 KB of log in one turn, and broke the bound on turns as no server would.
- Ordinary seeds at first could have both the slowest processor and two messages from each peer in a turn. In 2 of 100,000, on the old scheduler, chases alone then kept a link full for ever. That is the
  second collapse on a link that carries eight messages in one delay. The combination is no longer drawn.
- With a cost, 6,000 ordinary seeds took 5.0 s instead of 4.3. Two planted bugs that the seeds had seldom caught went uncaught in 50,000, or nearly, and now have plays.
