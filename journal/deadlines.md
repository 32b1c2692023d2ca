# One age and one deadline

Status: partly replaced by [Crowds and conflicts](crowds-and-conflicts.md). On databases 1 to 15, a refused request is now [sent again](waiting-in-outages.md).

**Problem.** A healthy cluster refused a fixed crowd: 256 clients that each had one `MSET` of the same two keys under way. A hot `INCR` beside a cold wallet stopped at a third of what the
leader could do. And some load runs never recovered. A request had three clocks (in the line, at a window, at the leader), and three rules each decided whether a queue was standing.

All figures are from `skein sim --load`, which is deterministic, unless they say otherwise. None is a timed run of real nodes.

## First, runs that can see it

Load runs judged only recovery. They now judge goodput and bystanders too, and have three more [families](test-equipment.md#a-load-run). Two things in the model were wrong at first.

- Bystanders counted requests that the clients had shed for want of connections, and never sent. That gave 17 misses in 35 runs, with figures near 40%, which no server could have changed. Without them it is 4 in 33.
- Simulated nodes never noticed that clients hang up, as servers do. The old code hardly depends on that (8 misses of recovery in 121 seeds without it, 6 with it). **The new code does**: an early version missed 18 of 101 without it and 5 with it.

| | Before | After |
| --- | --- | --- |
| `transfers` 0 to 119 and 166: seeds that keep every bound | 111 | 115 |
| that miss the 2 s for recovery | 35, 38, 75, 76, 93, 166 | 35, 76, 115 |
| mean recovery, with "never" as 3 s; mean goodput | 722 ms; 111% | 694 ms; 113% |
| `transfers` 120 to 239, on which nothing was tuned: seeds that keep every bound | 112 | 111; no miss outlasts the clients' backlog |
| Crowd of 256 on 2, 8 and 60 shards, through any node: refusals in 3 s | 1,118; 889; 1,054 | 0; 0; 0 |
| through the leader | 704; 224; 0 | 0; 0; 0 |
| Hot `INCR` and a cold wallet, answers a second, of 25,000 | 7,200 to 10,600 | 22,000 to 24,900 |
| Hot pair at three times its capacity, answers a second | 942 to 978 | **811 to 936** |
| Lines of queueing code, without tests; without comments too | 2,036 (bcd9f09); 1,560 | 2,035; 1,529 |

The lines are those of `admission`, `delegate`, `lanes.rs`, `shedding.rs`, `conflicts/queue.rs` and `conflicts/obstacles.rs`, and now of `RecentCount`. Changing only the dice of a run moves the misses by about four in a hundred, so smaller differences below mean little.

## The design

`delegate/waiting.rs` lists all that a request can wait for, and holds the queues of all windows. A request's age counts from its arrival at the node, and its deadline is 0.7 s, or 150 ms where clients hang up.
The deadline does not reach an attempt that is under way. A leader that gave one up would waste work on every shard, and its queues are short anyway. Its own 0.7 s is only a last resort for a transaction that is stuck.

| Step | Refusals of the crowd on 2; 8; 60 shards | What we learned |
| --- | --- | --- |
| One deadline, queues in order of age, newest first only if the queue cannot be served in time | 106; 0; 353 | Enough for one delegate. Several get unequal shares of the key. |
| Additive increase while the key is congested | 83; 12; 353 | **We expected this to make the shares equal.** Windows are 1 to 4, where it changes nothing. It still helped later (0 against 20). |
| A leader refuses a request that is halfway to its deadline only at twice its limits | 0; 6; 7 | The age has to reach the leader, for only that sees all the delegates. |
| Newest first only at twice the length that can be served | 0; 3; 3 | A delegate whose window had just shrunk took its crowd for an overload, and starved the oldest. |
| Those urgent requests get no warnings | 0; 0; 1 | |
| Requests for the same keys join the same queue | 0; 0; 0 | One had waited at the second key's window while others kept passing it at the first. |

That was not enough for real nodes, which are slower: 8% were refused through six of them. Once the mean wait is over half the deadline, every request is urgent. A crowd of 400 shows the same in the simulator.

| For 400 clients | Refusals on 2; 8 shards |
| --- | --- |
| As above | 92; 17 |
| Urgent only if older than the mean | 90; 15 |
| A window grows with each urgent answer | 263; 5 |
| It narrows by a quarter, and the newest go first only at four times | 80; 0 |
| It narrows only to a fifth of its queue, unless that is overloaded | 275; 0 |
| **To a fifth of its queue, at most 24, unless clients are impatient** (chosen) | 0; 0 |

The last leaves `transfers` as it was. It lowers the goodput of `large` 1 and 10 from 3,856 and 5,097 to 3,125 and 4,687; the old code had 2,478 and 3,586.

Other choices, with the misses of recovery in 101 seeds at fixed rates:

| Variant | Result |
| --- | --- |
| Always newest first | 9 misses without the hang-ups, against 18. It must starve a crowd. |
| Newest first only after a request has expired | Good for the crowd, but the hot pair's goodput fell from about 920 to 800. |
| An attempt that met a hot key does not count as late in its shards' windows (chosen) | 3 misses against 5, and bystanders of a hot pair 100% against 98 to 99.6%. Leaving such attempts out altogether gave 5. |
| An impatient request shortens the deadlines of those queued before it (chosen) | Goodput 115% against 112% in 26 overloads. |
| One key window above two shards (chosen) | No difference on up to 4 shards. On 60, goodput was 3,630 and 4,499 against 2,432 and 3,462 (`large` 1 and 10), and the same in two others. |

## The chain limit

A key may queue 64 cross-shard writers, or as many as it has delivered in the last two patiences (about 30 ms) if that is more. A pair that is hot on two shards delivers about 30 in that time, and so keeps its limit.
That gave 24,000 a second through many delegates, but **2,900 through one**. A key's window grew only on an answer that found it full, which is one in each batch, and was dropped after 0.7 s with thousands behind it. Now it grows while it has a queue, and stays until that is empty.

## Rules that went, and one that did not

- **The standing line** had no effect on most seeds, and was *the cause* of seeds 93 and 166. A busy leader refused its own clients, who came back through other nodes. That costs the leader more, so the line never cleared.
  They now recover in 1.4 and 0.7 s. A line is full only when its first request has missed the deadline.
- The standing queue of a shard's window, `is_telling`, the separate wait behind a doubt, and letting new requests pass those that a failover held (no change in 20 runs with bystanders). A minute of `skein fuzz --untimed` was clean without them, and refused no bystander.
- **`needs_silent_shard` stays.** The load runs cannot see it, but the transcript `letting_go` does: without it a refusal comes after 759 ms instead of 423, and half a second is promised.

## What is still missed

- **Real nodes can still refuse a crowd that uses several of them.** With a debug build on a busy machine (2 × 3, 1 ms, 8 s), 256 clients got no refusal through one node. Through six, one run had none, and one had 15%;
  bcd9f09 had 50%. That run was slower and its longest wait was 0.95 s, so the machine may have stalled. We have not traced it, nor shown that a crowd returns to oldest first after a stall.
- In the simulator, 500 clients get 4 and 15 refusals on 2 and 8 shards. On 60 shards even 256 have a longest wait of 781 ms, which leaves no margin.
- **Seed 35** recovers in 2.3 s, just within its clients' backlog, but its goodput is 69%. Its leaders' processors are full, and its clients time out after 250 ms. We have not found where that work goes.
- **Seed 115** takes about 2.4 s, a little over its 2.33. Its capacity now measures a quarter higher, and the old code misses at that rate too.
- Behind a leader that is cut off, 2 to 6% of the bystanders are late (seeds 17, 26 and 73), as before.
- A client that times out in less than 0.7 s gets late answers under overload until its node has seen it hang up, and the node forgets that after 2 s.

[Crowds and conflicts](crowds-and-conflicts.md) continues this, and replaces the floor and the additive increase above.

## The short deadline stays

A model review proposed to delete the 150 ms deadline for impatient clients, about 40 lines. It was switched off for the load seeds 0 to 499 of a464b8ab.

| Seeds that miss | Recovery | Liveness | Goodput | Bystanders | In all |
| --- | --- | --- | --- | --- | --- |
| With it | 14 | 0 | 2 | 6 | 22 |
| With one deadline | 45 | **20** | 3 | 6 | 74 |

So it stays. The rules that an earlier study had found to have no effect (`is_telling`, `needs_silent_shard` and those for standing queues) were already gone.
