# Overload in the simulator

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
