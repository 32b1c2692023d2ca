# A backlog must drain

Status: current, but its time limits were replaced by [one deadline](deadlines.md).

**Problem.** With hot guarded counters, or reads across shards, one shard that was down for a second took the cluster down for good
([the baseline](transfer-workloads.md)). A transaction that waits at one key holds its others, so a backlog at the leaders is a chain of
votes across shards. It drained one message delay at a time, while resends, chases and scans of the backlog grew faster than that.

**The design** is that a backlog never forms at a leader. Requests wait at their delegates, where they hold nothing and can still be
refused. Leaders keep each key's queue short, and tell delegates which key is the trouble.

| Where | Rule | File |
| --- | --- | --- |
| Leader | Abandon all that wait for a silent shard and are in the way, at once and not from the head of each chain. | `delivery/shedding.rs` |
| | Refuse whatever cannot pass a transaction in doubt, as it arrives. | |
| | Warn of a key whose queue is old. Refuse if it is very old, or holds a chain of 64 cross-shard transactions. | |
| | Let an add pass whenever no verdict can change, and wake it when that becomes so. | `delivery/counters.rs` |
| | Give up a read of several shards even after the vote. | `delivery/abandoning.rs` |
| Delegate | A window for each key of which a leader has complained. | `delegate/hot_keys.rs` |
| | A window for each shard that follows the delay, with a slow start. | `delegate/windows.rs` |
| Both | Only a few chases and resends in each sweep. | |

All figures below are of 8 × 3 with 1 ms of delay, on 32 otherwise idle virtual cores, one to three runs each, which differ by more than some of the steps do. *Goodput* is useful answers at ten
times the capacity, which was 13,450 a second for `cross-shard-reads` and 26,900 for `tight-accounts`. The host at times withheld a
quarter of the processor or more, and goodput then fell to between 4 and 28% with every setting. Those runs decided nothing, and are left out
of the table, but they show that **on a starved machine an overload is still served badly**.

## The escrow rule was too cautious

A test sees the counter before its own transaction's adds, but the old range included them. With 12 in an account, a debit of 7 waited
for a mere credit. The rule is now exact, which a test checks by brute force, and takes constant time for each add. An add also used
to wait for the *last* add before it, and so a queue drained in turn even when all could have passed.

## How to keep a queue short

| Version | Goodput: reads; tight | What we learned |
| --- | --- | --- |
| Refuse at 51 ms, and abandon those that have waited 102 | 52 to 57%; 50 and 69% | The oldest are at the head, with votes out. We thought that abandoning them left their other keys idle. |
| Leave those in the queue alone | 61%; 41% on a busy host | A small gain at best. A shorter queue was *worse* (46% at 16), which made no sense. |
| Tell the other shards of a refusal; delay windows | 62%; 68% | That was why. A part that was refused on arrival had stayed in the other shards' queues until it counted as stalled: 7,000 to 120,000 times a run, and now 400. |
| Warn first, and refuse only at 153 ms | 59 to 60%; 65% | Refusals at leaders fell from 41,000 to 1,000, and goodput did not move. **Our guess that they were the waste was wrong.** |
| The same, with 2,000 client connections instead of 16,000 | **90%**; not run | The loss is the clients' 125,000 resends a second. They take processors from the same machine, and slow every hop. The profile is flat, and led by the kernel. |
| Serve the newest first, and hold the rest for 220 ms | 75%; 68% | Holding paces the resends. Serving the oldest first would make every answer late for a client with 250 ms of patience. |

The last row is of a longer run, against capacities of 13,450 and 32,000. Warnings stayed, since they cost a message where a refusal costs
log entries on every shard. Turning off the server's batching delay did not help (50 and 55%).

A bound by age alone was not enough. After every process had been paused, 16,000 requests came at once, before any had an age. One leader
had 12,751 open, stalled, and handed over, and its successor could refuse none of them. So the length is checked as each one arrives.

## Reads must not leave keys in doubt

With a shard down, 7% of the bystanders of `cross-shard-reads` waited out the whole outage. A voted `MGET` kept its read claims, and those
block every add.

| Option | Verdict |
| --- | --- |
| Drop the claim after the vote, and answer from the votes | Wrong. A shard whose clock is behind can put a *later* write before the read, which then shows that and misses an earlier one. This is timestamp inversion, and a planted bug. |
| Let the delegate cancel the read | No help when the delegate is on the dead shard. |
| Share one barrier among the reads of a period | It shortens the chain, and leaves the doubt. |
| **Any shard may give the read up, and the delegate needs each shard's word that it did not** | Chosen. Bystanders went from 93.4 to 99.9%. |

A read of several shards now takes four delays instead of three; the recipe's median is unchanged at 11 ms. Shards may disagree on whether
a read happened, so the simulator's agreement check ignores the refusal of a read. Its answer is still held to the history.

**That rule had a hole**, which seed 7240945 found once the agreement check held answered reads again. A deposed leader still had the read open, heard
the outcome from another shard, and gave its word. But the vote that had counted was its successor's, who had taken it back. A leader now gives its word
only once its own proposal is committed. Any successor then inherits the read, and what is inherited is never given up.

## Windows for shards

The simulator found the next collapse, on cold keys with a leader short of processor. A window was wide open until nothing at all ended
quickly, so after a fault half a second of work went out at once, and all of it was chased, resent and abandoned. 36 of 140 load seeds
failed. With a slow start and a window that follows the delay, about 4% do ([the load runs](simulated-load.md)).

## Patience

How long another shard may take now follows the time to a final stamp, as TCP's timeout does. It first learned only from the transactions
that it had not abandoned, and so never learned that the cluster had slowed.

Treating reads of one shard like transactions was a mistake. A read of a hot counter waits for hundreds of adds, of which one is always
late, so at 60 × 3 more than 1% of those reads were sent back until they were refused. They now allow three times the usual time.

## What it costs a healthy cluster

A model's independent check ran closed-loop clients that all `MSET` the same two keys on two shards. The old code served 128 of them with a p99 of 188 ms. The new
one refused 28% of their requests, and 8% with 64 clients. And a window that such a burst had narrowed then throttled `INCR`s of the same key, which need
no other shard: 500 of 1,000 were refused.

Windows are now kept apart for transactions of one shard, which cured the second. The newest go first only once a request has had to be refused, and a
pause ends sooner. **The first is not cured**: a debug build on a busy machine still refused 2% and 26%. A wait of over 220 ms is taken for overload,
and a delegate cannot tell a fixed crowd from a growing one. With the first limit at 360 ms (d18c0e4) it is 1.6% and 15%. The table above was measured before these changes.

The check also found that 2,048 writes stranded at a dead shard used up the ration of resends, so that a lost message for a *healthy* shard was never
sent again. The ration now leaves out shards in doubt, and goes first to those that have been asked least often.

## Not built

A resend does not join its first copy. It waits behind it like any transaction, or is refused if that is in doubt. Duplicates were 25 to 40% of the deliveries, but most requests are now answered or refused before their
clients time out. In ten random members with a shard down and a timeout of 500 ms or more, there were three timeouts for every thousand answers (95c9e4b). A join would have saved no more than that.

[Retry storms](retry-storms.md) continues this, and replaces the 220 ms above.
