# Workloads that find convoys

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
