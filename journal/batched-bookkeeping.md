# Bookkeeping by the batch

Status: current for direct requests. Bundles were rejected.

**Problem.** The busiest leader's event loop caps 8 × 3 at about 170,000 bookings a second. The plan was one multicast for all of a turn's transactions
with the same destinations, which [the last pass](leaders-loops.md#not-built) had only estimated.

This is that loop at 100,000 a second, from 3,800 samples with call stacks, grouped by a model.

| Work | Share |
| --- | --- |
| Running steps, and the overlay's rows | 25% |
| Sending to other nodes; receiving from them | 14%; 6% |
| The delegate, for all requests, and the table of ends that wait to commit | 11% |
| Locks | 7% |
| Encoding log entries, and the transaction table | 6% |
| Proposals, votes, the learner and forgetting | 7% |
| Warming, and all the rest | 24% |

## Bundles lost

[The patch](patches/bundles.patch) has a frontend merge up to six requests with the same destinations into one [batch](pipelined-blocks.md). That has one id, proposal,
lock, vector of votes, learner's entry and ended record, and each member keeps its token and its verdict. A bundle that is refused, or would have to wait at its delegate, falls apart, and
its members go alone. So a member that meets a key in doubt should cost the others one attempt. No fault was run, since it had lost by then.

It ran first in `loop_cost`, at 8 × 3 and 200,000 a second, counted by callgrind. The figures are for one booking, on all leaders.

| Requests gather for | Members in a multicast: busiest leader; another | Instructions | Cache misses |
| --- | --- | --- | --- |
| No bundles | 1; 1 | 65,500 | 445 |
| One turn, of 0.5 ms | 1.5; 1.2 | 63,500 | 453 |
| 1 ms more | 2.0; 1.3 | 62,600 | 442 |
| 4 ms more | 3.0; 2.0 | 59,800 | 397 |
| One turn, and transactions of one shard too | 3.1; 2.5 | 69,000 | 505 |

Then on real clusters, each pair at the same time on a busy machine, once, with clean audits. 4 × 3 at 45,000 favours bundles, since a shard has 6 sets of destinations there and not 28. In µs for a booking:

| Requests gather for | Busiest loop | Leaders' loops | Followers' loops | Appliers | All threads | Cross-shard p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| One turn | 10.4 to 10.7 | 26.4 to 26.1 | 8.6 to 7.7 | 17.4 to 19.3 | 94 to 96 | 88 to 104 |
| 2 ms more | 8.5 to 8.1 | 22.1 to 21.0 | 7.1 to 6.6 | 14.9 to 17.3 | 84 to 82 | 91 to 102 |

**There is too little to share, among too few.** Each member still needs its locks, rows and run. And the executor for batches copies each member and tracks who has read whose writes, which
takes back part of the gain, and more on the appliers. By the first table, even a free executor would leave about 5% at the busiest leader without added delay (an estimate).

## Direct requests won

The first table shows more bookkeeping for the requests that never leave the node: all the reads, and 70% of the writes. Each had a boxed attempt in a table, a message to its own node, an
entry among the scheduler's ends or reads, and an outcome that went through the learner.

But they all wait for one of two numbers, the commit index or the read index round. So the delegate now calls the scheduler, gets the result, and keeps it in
[a line](../crates/protocol/src/delegate/direct.rs) which that number releases. The last pass had turned this down as a second path around the windows and deadlines. It need not be one: the paths part
after the windows, and run the same functions in the scheduler. Whatever has no result at once, and whatever is in a line when its leader steps down, becomes an ordinary attempt.

| | Before | After |
| --- | --- | --- |
| `loop_cost`: instructions; cache misses | 65,800; 486 | 62,300; 464 |
| One pair as above: busiest loop; leaders' loops, µs | 11.8; 27.6 | 10.9; 25.5 |
| Committed of 200,000 offered, 8 × 3 on a quiet machine, 9 s | 160,100, 169,200, 170,400 | 171,400, 172,600, 173,500 |

In the first two rows, "before" is the same binary with the path switched off. **The ceiling rose by only 2%.**

## Three more ways to raise it, which did not

When saturated, that loop is 85 to 92% busy and the other leaders' about 70%, and a fifth of the machine is idle. I guessed that a turn's fixed costs or the limit on requests in flight held it back.
[A patch](patches/courier.patch) has switches for both, and a **courier**: a thread that encodes and sends a long turn's messages during the next.

Bookings a second, of 200,000 offered at 8 × 3 for 9 s, with clean audits. These are the nine runs in which the host withheld under 1 s. In nine others it withheld 94 to 137 s from each three, and they ranged from 112,000 to 162,000.

| Requests in a turn | In flight | Courier after turns of | Committed |
| --- | --- | --- | --- |
| 128 | 2,048 | never | 168,400 |
| 128 | 2,048 | 0.5 ms | 168,900 |
| 384 | 2,048 | never | 169,300 |
| 128 | 6,144 | never | 168,100, 172,600 |
| 384 | 6,144 | never | 170,800, 168,000 |
| 384 | 6,144 | 1 ms | 172,500, 172,000 |

None is clearly above the noise, so none was kept. **Why taking work from that loop gains so little is not known.** My profiles are of a crowded machine below saturation, and the next step is one of a quiet machine at saturation.
One lead: at 2 × 3 under overload, a tenth of the loop went on reading the store for other shards' parts, which no frontend does for it.
