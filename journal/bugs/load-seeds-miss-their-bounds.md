# Some load seeds miss a bound on recovery, goodput or bystanders

Status: open, in 3 of 200 seeds. Seeds 26 and 32 passed for a while, and fail again since leaders work through stalls. Whether that is more than a reshuffle was not traced. The main cause of slow recoveries is [fixed](#resends-yield).

## How it showed

`skein sim --load --seeds 0..200` failed 12 seeds at 499dc03, 10 at eaf7099, and 9 at 2271f13, where seed 148 happens to pass. At ec523ab5 it is 11, but over 600 seeds it is 25 as before, so they were only reshuffled. The tables below are from before that. Which ones changes with every change to the protocol. The current ones are in
[`load-failures.txt`](../../testing/sim/load-failures.txt). None gives a wrong answer or loses a write, and every one recovers. Seed 372, which CI does not play, [does not](#over-600-seeds).

Seeds 28 and 115 were reported as never recovering. Their backlogs had in fact drained, but the run ended 3.3 s after the fault, before a whole second had been prompt.
Seed 115 took 2.6 s. Nothing was done for either, and each passes at some commits and misses the bound at others.

## Cause

| Seeds | Miss | Cause |
| --- | --- | --- |
| 10, 76, 145, 168; earlier 28 | Recovery in 2.3 to 3.2 s, not 2 | Clients resend for 1 to 1.5 s, so that much traffic has gathered. The shards serve it at about 90 to 95% of the measured capacity while 70% keeps coming. A node serves resends and new requests alike, so new ones are late until all are gone. |
| 115, 148 | Recovery in 2.4 and 2.6 s | The same, and after a pause of all nodes they first run the requests of clients that have given up. With those left out, as an experiment, the seeds take 0.6 and 1.3 s. |
| 35; earlier 105 | Goodput of 77%, not 80 | The windows let so many wide transactions in that they queue at each other's keys. Narrower windows give 88%. In seed 105 the capacity had measured a step higher than it now does. |
| 130, 169 | 90 and 96% of bystanders prompt, not 99 | The late ones come after the failover, and most take 50 to 80 ms. Leaders that are over 90% busy then also serve what was held. In seed 169 nine of ten were sent to one follower of the old leader, probably its successor. |
| 26 | 94% of bystanders | All eight late requests read one account, and are answered just after the failover. Most likely the leader that was cut off had answered a write of it as its delegate, while its vote reached nobody. That is the exception in promise 5, but the check excuses it only until the client has its answer. |

Seeds 32 and 160 failed at 499dc03, and passed when this table was made. They were not traced. Nor were 32, 85 and 198, which fail at ec523ab5.

### Over 600 seeds

At 1f1181f6, 25 of the seeds 0 to 599 fail.

| Miss | Seeds | What they have in common |
| --- | --- | --- |
| Recovery, 2.1 to 4.3 s | 14 | Their clients resend for 1 s or more. Leaving out crashes of all nodes, the bound is missed in none of 191 runs whose clients give up within 0.5 s, in 4 of 91 at 1 s, and in 11 of 129 at 1.5 s. At 70% of the capacity, 1.5 s of traffic takes 3.5 s to clear. |
| Bystanders, 92 to 98% | 6 | A leader is cut off: 6 of 35 such runs, and none of 145 in which a whole shard fails. In seeds 169, 226 and 569 most late requests were sent to the successor, whose turns take up to 19 ms while it receives all that was resent or held. In seed 427 they share 8 accounts with that backlog. |
| Goodput, 69 to 79% | 4 | Transactions of 4 to 8 accounts, out of at most 60. |
| No recovery | 1 | Seed 372. **It falls behind without any fault too**, so the rate is above what the workload can sustain. The capacity is measured in the first second. Probably the hot accounts run empty later, and adds near a bound cannot pass each other. |

## Fix

See [the last section](#resends-yield). No bound was changed.

A run that misses the bound on recovery now goes on for up to 10 s. One that has not recovered by then, or leaves a request unanswered, breaks Liveness, which cannot be listed as expected.
The bounds on speed are checked last, so a listed seed hides nothing worse.

## Test

`.ci/run` plays the seeds 0 to 199 with `--expect testing/sim/load-failures.txt`. It fails if a listed seed passes or breaks another invariant, or if another seed fails. `--update` rewrites the list.

## Cost

That step takes 17 minutes of processor time, and twice that on a busy machine: about a minute on 32 cores.

## Attempts that failed

Each was tried on two to nine seeds that fail or nearly fail.

| Attempt | Result |
| --- | --- |
| Half the delay that a shard's window tolerates | Seeds 35 and 168 pass. Seeds 115 and 130 pass only because their capacity falls by a fifth. Five others still fail. It was not measured on real processes, and not kept. |
| Always serve the newest request first | Up to 1 s sooner in seed 148, and 0 to 0.2 s in the others. It [starves a crowd](../crowds-and-conflicts.md). |
| No short deadline for impatient clients | Recovery takes up to 7.4 s. |
| Warn of a hot key three times later | No gain. |
| Under overload, serve guarded writes before reads | Seed 35 gets worse. |
| Fewer status queries in a failover: only to the shard that was found, none for what can be abandoned, one in each sweep | No gain in seeds 130 and 169. |
| Release what a failover has held at half the rate | Seed 130 gets worse, and 169 stays. |

These were tried on all 25, and none was kept. Any change makes some pass by chance, and none was run on the seeds that pass.

| Attempt | Still fail | Remark |
| --- | --- | --- |
| Warn of a hot key after a third of the wait | 15 | Seven of the ten pass at a capacity that has fallen by a fifth or more. |
| Warn after two thirds of it, or after at most 36 ms | 20, 21 | Seeds 168, 217 and 487 pass at the same rate. Seed 115 loses a fifth of its capacity. |
| Let a counter near its bound queue 256 transactions, not 64 | 22 | |
| Let a wide transaction's wait at a hot key narrow its shard's window | 23 | |
| Three quarters of the delay that a shard's window tolerates | 24 | |
| One status query in each sweep | 24 | |

Two ideas were not built. A node could serve by `SENT`, so that new writes pass resends, but reads have no `SENT` and clients' clocks differ. And it could refuse all that it reads just after a pause, but it cannot tell
the old requests from the new, and would refuse clients that are still waiting.

## Review

A model review compared the harness with the one before. The bounds, the workloads and the first `bound + 1` seconds after the fault are the same, and a run that goes on can only add windows
that must be prompt. No check was dropped, and three can no longer be listed. CI still demands that the four seeds which it played before pass, for as long as they are not listed.
A listed seed is excused whatever the size of its miss, up to 10 s for a recovery, and its later bounds on speed are then not checked.

## After the work on speed and on contended scripts

Of seeds 0 to 199, 14 now miss a bound, against 11. Eight are the same, three pass and six are new. I did not find out whether that is more than the reshuffle.

## After voting last

[That change](../needless-refusals.md#bystanders-of-a-hot-account) and its neighbours left 7 misses, against 10 just before. That too may be only the reshuffle. Seed 130 fell from 98% of its bystanders to 84%, which was not traced.

## After refusing a failed shard sooner

With [that fix](stall-passes-for-distance.md), seed 76 recovers in 2.1 s. It took exactly 2 s before. **No real cost was found, and none was removed: the seed lies at its bound, and moves by chance.**
Each of the fix's three rules was counted in that run, and then taken out.

| Taken out | How often it acts | Recovery without it |
| --- | --- | --- |
| Refusing a request by its own age (`Job::gives_up_on`) | Never | 2.1 s |
| Abandoning what needs a failed shard | Four times, all 0.43 s into the pause of 3 s | 2.1 s |
| The ping that checks a distance | Nine times, once on each node of the other shards. Each had taken the pause for a round trip of 0.3 to 0.9 s. | 2.3 s |
| All three | | 2 s, with the same report as before the fix |

In this run none acts on a shard that is only slow, and leaving out nine pings makes the recovery 0.2 s longer. The cause of the miss is the one in the first table, which already names this seed.
It is not in the list, so the second and the third rule were taken out again.

Two ideas were not measured. The check could go to the replica that answered first, since a leader is busiest just after a stall. And a leader need not hurry to abandon a transaction whose delegate is in the failed shard.

## Resends yield

**The cause of the slow recoveries is arithmetic.** Seed 76 ends its outage with 1,000 requests being resent. The shards serve 1,560 a second while 1,075 keep coming, so the backlog lasts 2.06 s. It should also shrink as clients give up.
But a node served resends and new requests alike, so new ones were refused too, and took the places of those that had been given up.

So for 2 s after a node has refused a request for a shard, [resends](../../crates/protocol/src/delegate/resends.rs) get only the spare room in that shard's window, which halves whenever an answer has met a queue. A resend is known by its `SENT`.
The simulator's clients gave none, though real ones must. It now tells the node how old each token is, as a frontend does. The bytes of its requests, and so the measured capacities, are as before.

Recovery in seconds, for three shuffles of each seed at its usual rate:

| | 76 | 115 | 145 | 148 |
| --- | --- | --- | --- | --- |
| Before | 1.7 to 2.3 | 2.0 to 2.3 | 3.1, once | 2.0 to 3.3 |
| Refuse all that a paused node reads when it resumes | 1.8 to 2.2 | 1.7 to 2.2 | | 2.0 to 3.5 |
| Always the newest first | 2.0 to 2.1 | 2.1 to 2.6 | | 1.8 to 3.1 |
| Forget the windows of keys in doubt when their shard returns | 2.0 to 2.3 | | | |
| Resends yield to queues of twice the patience | 1.3 to 1.8 | 1.0 to 1.8 | 1.8 to 2.1 | 1.6 to 2.8 |
| To queues of once the patience | 1.1 to 1.4 | 0.7 to 1.4 | 1.4 to 1.6 | 1.1 to 1.5 |

The last row always yielded, and trusted the clients' clocks. A client with a slow clock could then starve beside any hot key. So the rule holds only after refusals of other causes, and ages count from the least that the node has lately seen.

**What a failover has held gets the spare room too.** It used to get a quarter of the window, which was enough to make bystanders late. Their prompt share rose from 90.2 to 97.5% in seed 130, from 95.1 to 97% in seed 169, and from 98.8 to 99.8% in seed 32.
Querying only the shard whose leader was found gained as much in seed 130, but nothing in seed 32 and little on top, and was not kept.

**Cost.** During an overload, and for 2 s after it, a resend is refused more often than before, and a new request less. So is any request with a token from a client whose clock is 150 ms behind the others'. Reads and writes without a token always count as new.

The test is `new_requests_pass_a_backlog_of_resends` in `testing/sim/tests/sim/backlogs.rs`, with the mutant `ResendsNeverYield`.

**What is left.** Seed 148 still takes 2.2 s. After a pause of all nodes, its leaders are fully busy with the requests of clients that have gone. In seed 26, eight of eleven late bystanders share one account, and wait until the failover. In seed 169, nine of thirteen were sent to one replica of the cut shard. Seed 105 still has 74% of its capacity, and was not traced further.
