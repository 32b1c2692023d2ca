# A time that agrees with the order

Status: partly replaced: [one moment](one-moment.md) took the place of the holds, and the manual now [promises when a TTL starts](promises-instead-of-cures.md).

This replaces what [expiry](expiry.md) says of a transaction's time.

## The problem

A transaction's time was fixed with its proposal, but it takes effect when it holds all its locks, which can be much later. So it could see another client's write, and yet
[more of a lifetime](bugs/ttl-rises-between-overlapping-blocks.md) than that client, or [a key that should have ended](bugs/key-is-seen-alive-after-a-later-one-expired.md).

**The invariant:** whatever a verdict shows of a shard's time was true at a moment when the transaction held its locks on all its shards. The transaction can be placed at any such moment, so
time then rises with the order, across keys and across shards. A verdict depends on the time in three ways.

| It finds | Which says | So it needs |
| --- | --- | --- |
| A key gone | The time is at least its deadline | Nothing: the key was deleted through the log, earlier |
| A key alive | The time is before its deadline | A time that is read after the last lock is granted. That holds for any number of shards at once |
| What is left of a lifetime | The exact time | The same, and before the first lock is released. For two shards that takes [a hold of their times](bugs/ttls-of-two-shards-count-from-two-instants.md) |

A lifetime that is given may count from the proposal, as the manual says, but [not from after its transaction takes effect](bugs/lifetime-begins-after-a-later-time.md).

## Options

Only the last was built.

| Design | Verdict |
| --- | --- |
| A time that rises with the final timestamp | Timestamps are not in the order of real time. A client sees the time on one shard, and then writes to another, which does not know yet how late the block is. |
| The leader's time at its vote, logged first | The same case: the block does not hold its keys on the other shard yet. This is the mutant `DatedBeforeLockedEverywhere`. |
| Vote only the deadline, and subtract at the delegate | The locks may be released by then, a resend gets another answer, and it does not help with expiry. |
| The time as a key that is locked | A transaction in doubt would stop all expiry and every `TTL` on a healthy shard. |
| **Read the time once all shards have granted their locks, and log it before the vote** | Chosen. Other transactions are ordered as before. |

Certifying notes whether it has looked at a key with a deadline. If so, the leader announces the lock instead of voting. When all shards have announced theirs or voted, it logs the **date**,
and votes once that has committed ([`dating.rs`](../crates/protocol/src/delivery/dating.rs)). Until then the transaction can still be abandoned. A new leader that finds a date votes the same; one that finds none knows that there was no vote.

For a transaction of one shard that would hold a hot key for a round of replication each time. So it is dated in its turn and delivered without a vote, as an amended script is, and others may follow it in the log.

A snapshot of keys is always dated. It finds keys gone without deleting them, and so [goes by the time of its lock for those](bugs/keys-shows-two-times.md).

## Scripts

A `PTTL` that a script is shown is certified exactly. A leader runs a script of its shard alone again, so that it counts from its date. [A script that no leader can run waits for the time that it expects](bugs/script-sees-the-ttl-of-its-run.md).

`RENAME` and `COPY` are run again too, but their time is not certified. A new leader cannot run them, since scripts are not logged. It abandons such a part, and the delegate sends it again.

## Cost

Disk format 10 and peer protocol 16. In message delays, from the simulator:

| Transaction | Before | Now |
| --- | --- | --- |
| Looks at no key with a deadline, as a plain `SET … EX` | | The same |
| A read of one shard, or a write of one from the leader's client without conflicts | | The same |
| Any other write of one shard that meets a deadline | 3 | 4 |
| Several shards, and meets a deadline | 3 | 6, with two syncs in a row. It holds its keys for that long, so a hot key with a lifetime takes fewer such transactions |
| Several shards, shows the time of one and meets a deadline on another | 3 | [7 or 9](bugs/ttls-of-two-shards-count-from-two-instants.md#cost) |
| The snapshot of `KEYS` and `DBSIZE`, which writers wait for | 3 | 6 |

Measured on real processes:

- **`KEYS` and `DBSIZE` are refused more often.** With many keys near their deadlines, on a busy machine with 3 ms links and no fault, they were [refused 11 times of 26](promise-check-earlier.md#a-run-with-dates-on-c888f7ba), against 0 of 81 at 3b40752. A later fix [refuses more](bugs/keys-is-refused-while-many-keys-expire.md).
- **In one such run, blocks of several shards took about 100 ms in the median instead of 25, and throughput halved.**
- With 16 shards and 32 clients, 66% of `KEYS` and `DBSIZE` were refused instead of 40%, and a pipeline with a `PTTL` for each shard took 278 ms instead of 63.

With one distant shard, reads of `PTTL`s on all shards are often refused. In the simulator, 2% of those reads were at 60 ms one way, and 41% at 100 ms. [The holds](bugs/ttls-of-two-shards-count-from-two-instants.md#cost) have the figures.
Scripts that read lifetimes have two open bugs: they can [miss their time](bugs/script-misses-its-time.md), or be [refused by a full shard](bugs/full-shard-refuses-a-reading-script.md).

The expiry index no longer holds the time at which a deadline was given, and no vote reads it.

## Tests

`testing/sim/tests/sim/dating.rs` fails a leader in three ways at each step. Its random races mix lifetimes, logs that show the order, scripts, late messages, pauses, wrong clocks and a leader's death, and look for a cycle
among the values, the times and the order of replies. CI runs 100, and 10,000 passed.

On real processes, the [random check of time against order](promise-check-earlier.md#time-against-order-on-3b40752) ran 79,809 transactions with 15 changes of leader. No key was alive or gone out of order, and no `PTTL` outside a script was wrong.
37 `PTTL`s in scripts of several shards were too high, by up to 35 ms, which was fixed afterwards. Before there were holds, `KEYS` and `DBSIZE` beside up to 1,000 lifetimes a second took about 49 ms in the median instead of 39. That one load had no refusals, but [others have many](#cost).

## Review

A model review found two bugs by reading, each of which gave a transaction two outcomes. Both are fixed:
[a deposed leader delivered without the date](bugs/deposed-leader-delivers-without-date.md), and [a dated flush released its keys early](bugs/dated-flush-releases-keys-early.md).
It found nothing wrong with stale or lost announcements, abandoning, passing a delivered transaction, adds, tokens, replays or full disks.

On full disks, `a_full_shard_reads_and_deletes_keys_with_lifetimes` shows that lifetimes are still read and their keys deleted across shards, and that the snapshot of `KEYS` and `DBSIZE` is still taken. An `MGET` across shards is refused, as documented.

The exhaustive search had no lifetimes, and now has a second case with them. That runs without stalls: with one it needs more than 14 GB, and was not finished.

After the fixes, the seeds were run with a workload of many more lifetimes, which was not kept: 65,000 plain ones, 15,000 with small disks and 2,500 with real storage, with about 75,000 dates.
In eleven the checker gave up its search, because it took a dated transaction to have run when its outcome was known. With the right hint they pass. One more ended in a recovery that waits, after a late volume, a power cut and a wipe. That is [an open bug](bugs/unfinished-fill-outdates-a-sound-disk.md), and has nothing to do with dates.
These seeds are a weak test of a deposed leader, which must learn an outcome before it abandons the transaction.

On real processes, 70,975 transactions with 57 changes of leader showed nothing wrong but `PTTL`s in scripts, before those were fixed, and `skein check` was clean.

Another model review then checked those two fixes, and found no third bug. It read for votes that rest on a write or date that can be lost: adds that pass each other, tokens, deletion records, scans, inherited parts, and a proposal, date and delivery that commit apart.

- **Deposed leaders.** 20,000 random variants of the first bug's case passed, with batches, scripts, tokens and adds. Without the fix, 125 of 3,000 fail.
- **Seeds.** With holds and scripts' expected times, the same workload ran 160,000 plain seeds, 18,000 with small disks and 1,400 with real storage, with about 190,000 dates. In half of them a batch could give lifetimes, which the usual workload never does.
- **The checker** is as strict as before: the hint only says which order to try first. It gave up on two more seeds. In the one that was traced, the leader had died before it announced its deliveries. The hint now covers that, and both pass.

The random variants and the workload were not kept.

A third reading found no lost write, second outcome or panic. Its workload is kept as `skein sim --lifetimes`.

- **Seeds.** 120,000 passed, and 4,000 with real storage, with over 450,000 dates and 100,000 holds. They catch `VoteBeforeDateCommits` about once in 110 seeds. In 6,000 they caught neither `DeposedLeaderDeliversWithoutDate`
  nor `DeliveredFlushKeepsOnlyItsKeys`, so those still rest on their directed tests.
- **A stricter check, not kept.** In 130,000 more seeds, every vote that a leader cast on a final timestamp equalled the decided one, and no leader delivered a dated transaction at another time. It stopped five seeds on an undated transaction, as it mistakes
  a lost proposal for a successor's with the same timestamp.
- **Absolute deadlines, `PEXPIRETIME`, `RENAME` and `COPY`** ran in 70,000 seeds without the reference model, which has no time. Replicas agreed, but [one kind of script was always refused](bugs/script-with-a-short-lifetime-never-finds-its-time.md).
- **Real processes.** 16,000 blocks and scripts with tokens and lifetimes met 127 kills and pauses, on three replicas, and on five with total order. Each was applied once and in one order, and resends got the same answers.

It also found [a key that could stay locked](bugs/fallen-timestamp-locks-a-key-for-good.md), which needs no lifetime.
