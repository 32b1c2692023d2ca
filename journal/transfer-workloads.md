# Workloads that find convoys

Status: current.

**Problem.** The bookings have cold wallets and no reads across shards, and on them a stall does not spread. On other traffic one shard
that was down for a second took the whole cluster down, and nothing in the repository could show it. `skein bench --workload` is a
family of workloads that can; [the benchmark's page](../docs/benchmark.md#transfer-workloads) defines it.

## The baseline

These are runs of 424658b on 8 × 3 with 1 ms of delay, on 32 shared cores at a load of 28 to 85. Each offered 8,000 requests a second for 20 s,
and the clients and then the audit each waited a further 60 s.

| | `tight-accounts`, shard down for 1 s | `cross-shard-reads`, for 3 s |
| --- | --- | --- |
| p99 before the fault | 12.5 ms | 12.7 ms |
| p99 back within 50 ms | never | never |
| Answers a second after the fault | none, from 2 s after the restart | 2,000 at most, falling to none |
| Bystanders within 50 ms (with those in doubt) | 17.1% (14.1%) | 9.4% (10.4%) |
| Elections | 54 | 10 |
| Most open transactions on a node | 14,023 | 9,164 |
| Audit | not answered two minutes after the last arrival | clean |

Both collapsed in every run, three of the first and two of the second. In one run of `tight-accounts` there was no election, and the cluster
stood at about 2,400 answers a second instead. Of the random members 0 to 9, three held, and they took 23 s each; their
optimistic transfers then still had three rounds.

## Decisions

**Clients must be finite.** Clients that never give up and open any number of connections cannot be generated: a shard that is down for
30 s leaves 55,000 requests, each sent again every 30 ms. So connections and the backlog are capped at 16,000 each, and what exceeds them
counts as unanswered. The recipes first reach the cap on the backlog after the restart, when the collapse is under way. A refused request
gives its connection back, so that quick refusals are rewarded as they would be by a real pool.

**A conflict is an answer.** At first an optimistic transfer tried three times. Three rounds take about 50 ms on an idle cluster, so one
member's capacity came out as 297 a second, and it missed its bound at 70% of that with no fault. That measured the client. Members now try
once or twice.

**In doubt is narrow.** It would be easy to excuse every account that some stuck request names, but with 40 accounts that is all of them within
milliseconds, and the figure would be empty. Only transfers in flight at the moment of the failure count. In two runs that was 18 of the 35
accounts on other shards. The plain figure is always printed beside it.

**Reads are checked by intervals, and exactly where that is cheap.** A read of all accounts would check conservation at one instant, but it
is a barrier across all shards and would change the workload. With 7,622 accounts all 546,814 reads of a run had few enough concurrent
transfers to be checked exactly; in a collapse on 40 accounts, 376 of 7,734 had.

## The generator

With six threads the resends of a collapse (250,000 a second, and 18,000 new connections) saturated one. The profile was flat, and led by the kernel,
so there are now at least ten on a large machine. It also ran 15 to 26 ms late in the second of the fault, when it first opened thousands of
connections. I took that for Linux growing the table of descriptors, and since the table is grown beforehand it has been 2 ms.

It has offered 640,000 new requests a second, ten times a measured capacity, with its busiest thread 23% busy. But only 57,000 of them got a connection,
because the cluster held all 16,000; a cluster that refuses quickly will cost it much more, and that has not been measured. It was also up to 346 ms late, on a machine at a
load of 30 to 45: in a like run its threads computed for 14 s and waited 42 s for a core. The report says so, and figures for overload need a quiet machine.

## Seventy random members

Seeds 0 to 69 of `skein bench --workload random --seeds`, once each, of 95c9e4b on 8 × 3, on 32 cores that ran nothing else. There was no time for the other 30. **46 kept every bound, and 24 did not.** Every audit was clean.

| Fault | Held | Seeds that missed |
| --- | --- | --- |
| `shard-down` | 7 of 15 | 4, 5, 16, 23, 24, 42, 49, 64 |
| `shard-pause` | 11 of 12 | 37 |
| `cut` | 12 of 18 | 21, 27, 38, 58, 60, 68 |
| `pause-all` | 10 of 12 | 14, 43 |
| `overload` | 6 of 13 | 11, 15, 26, 28, 44, 47, 61 |

| Bound | Missed by | Seeds |
| --- | --- | --- |
| Recovery within 2 s | 14 | After 2.1 to 2.7 s: 14, 15, 16, 23, 26, 38, 43. Not in the 5 s that the run went on: 5, 11, 24, 47, 49, 64, 68. |
| 99% of bystanders | 10 | 98.4 to 98.9%: 4, 27, 42, 58. 87 to 90%: 37, 60, 68. 71%: 49. 60%: 5. 24%: 64. |
| p99 before the fault | 5 | 11, 21, 49, 64, 68 |
| Goodput of 80% | 3 | 50%: 44, 61. 74%: 47. |
| No election under overload | 1 | 28, with two, at three times 75,343 a second |
| Refusals within 250 ms | 0 | The worst p99 was 187 ms. |

The host withheld 36 to 99 s of processor time from seeds 5, 47, 49, 60 and 64, more than from any other, and all five missed. They were not run again. These misses have no such excuse, since at most 1 s was withheld from each:

- **Seed 24** (49 accounts that start with 10, 7,919 a second) did not recover within 5 s of a shard's being down for 21 s.
- **Seeds 44 and 61** (eight accounts in each request, out of 30 and 80; clients give up after 250 ms) served half their capacity at three times the rate.
- **Seed 37** (1,816 accounts with a skew of 1.2, 75,343 a second) kept only 87% of its bystanders within the bound while a shard was paused.
- **Seed 68** (six of 47 accounts, all transfers optimistic) had a p99 of 415 ms before its fault, at 70% of the capacity that the short trials had found.

None of these was traced.
