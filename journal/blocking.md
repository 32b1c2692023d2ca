# Blocking commands

Status: current.

## The problem

Every job queue that we tried failed at its first `BRPOP`, `BLMOVE` or `BZPOPMIN`. Redis hands an element to a waiter inside the push. Here the waiter is on another node, and either node may die.

## The choice

| Option | Verdict |
| --- | --- |
| Waiters in the log, served by the push | Not built. It alone gives Redis's exact order. But a dead node's waiters would take jobs, and a pop of several shards would need a transaction for each wait |
| Polling | Not built. Waking within 3 ms would take millions of reads a second for 10,000 clients |
| Waking all waiters | It is the mutant `AllWaitersAreWoken`. The nearest node gets every job, and each job costs a pop for each waiter |
| **Hints for as many waiters as there are elements** | Chosen. Every pop is an ordinary transaction, so no hint can make an answer wrong |

The leader looks at a key's state, and not at events. It looks when a waiter arrives, after a write, and when a waiter ends. So there is no gap between an attempt and its wait, and an unused wake-up passes on by itself.
Nodes repeat their waits every second, to each new leader and after each move. A node that sits on a wake-up for 250 ms loses all its places at that key, so a dead node delays a queue once, and not once for each worker.

**A pop of several keys is no procedure.** A procedure expects the element that it saw, so workers would fail each other, and Celery always names four keys. The session reads which keys exist, and pops the first under guards on the earlier ones.
`BLMOVE` must know its element, and stays a procedure.

**Refusals are retried until the timeout,** since a refused attempt has changed nothing. For a stopping node a close is kinder than an error, because libraries reconnect by themselves.

**A wake-up gives the command a new [stamp](stamps.md):** the last time at which its socket held no close. The commands behind it keep theirs.

## Figures

By `scripts/queues`, on release builds and 3 × 3 nodes. The machine has 32 cores and was at a load of 75 to 200. These are single runs.

| Measure | Result |
| --- | --- |
| From the reply to `RPUSH` to the reply to `BLPOP`, 500 times | Median 1.13 ms, p99 8.3 ms |
| `LPOP` alone, in the same loop | 1.03 ms and 8.9 ms. In a second run the medians were 1.99 and 1.95 ms |
| CPU of all nodes with 10,000 idle connections | 2.9% of a core |
| With all blocked on one key, and on 10,000 keys, while waits kept shards awake | 5.5% and 8.9% |
| The same now | 3.8% and 5.0% |
| `XADD` to one stream, for each million up to ten, from 16 pipelines of 100 | 85,000 to 99,000 a second, and 8.1 to 9.2 µs of CPU each, without a trend. A second run had 66,000 to 136,000, and 7.9 to 10.5 µs |

1,500 queue seeds pass in the simulator.

## Wrong guesses

- **Renewals would be the cost of waiting.** Ten waiters cost 7.2% and 10,000 cost 7.8%, against 2.9% with none. It was the heartbeats of three shards that could not go idle. Waits no longer count as work.
- **The former owner must wake its waiters after a move.** That rule's mutant survived, because gossip tells their nodes at once. Now it only turns away the renewals of a node that has missed the news.

## What is not solved

- Waiters that are woken together pop in any order. With `COUNT`, later ones can take everything and leave the first waiting. Waking one at a time would mend that, and hand out one job for each commit.
- A client whose close is lost takes one more element, as with Redis.
- A node that loses its places under overload gets them back only with its next renewal, up to a second later.
- The leader reads an awaited key on its event loop. After a failover that can mean a disk read for each key.
