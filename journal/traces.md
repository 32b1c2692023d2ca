# Where a slow request waited

Status: current.

**Problem.** The slowest bookings had been blamed on the hosts three times, from throwaway probes. An operator had only a histogram.

| Option | Verdict |
| --- | --- |
| Every node records spans, and a tool joins them by the transaction's id | Not built. It needs clocks that agree to 0.1 ms, and a collector |
| Leaders send their waits with their votes | Not built. It changes the busiest messages |
| **The delegate notes when each proposal, vote and majority reaches it** | Chosen. One clock, and no message |

One attempt in 64 is traced. In a profile of three leaders, the tracer's own functions took 0.02%. That leaves out the inlined test of whether an id is sampled, which is one multiplication for each proposal, vote and answer.
No pair of runs could resolve so little.

**What it cannot see.** A trace begins when the frontend has parsed a request, and ends when the event loop knows the answer. A busy leader sends its proposal, vote and summary in one packet, so all of another shard's time
then counts as `Proposal`. A booking that begins again is several traces. A request that is refused, or never answered, leaves none.

## What they showed

12 × 3 at 16,000 a second with 1 ms links, on a machine shared with compilers. The client's median was 20.8. These are means in ms, from 3.5 s of one run.

| | Traces | Queue | Locks | Batch | Majority | Proposal | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Read | 875 | 0.4 | 0 | 2.2 | 3.3 | | 5.9 |
| Its slowest 2% | 18 | 0.9 | 0 | **11.2** | 5.8 | | 17.9 |
| Commit on one shard | 617 | 0.3 | 0 | 2.3 | 4.5 | | 7.1 |
| Its slowest 2% | 13 | 0.5 | 0 | **9.5** | 6.9 | | 16.9 |
| Commit across shards | 256 | 0.5 | 0.9 | 1.6 | 5.4 | 3.9 | 12.2 |
| Its slowest 2% | 6 | 1.3 | 1.6 | 2.4 | **14.3** | 5.3 | 24.9 |

I had expected changes of fare to make the tail. In the slowest 2% of this and five like runs, locks took 0 to 3.4 ms, and once 7.8. On a crowded machine the tail is the rest between rounds, which
grows as cores run short. So [cheaper turns](cheap-rounds.md) came first.
