# Writers of one key refuse each other while most disks take seconds to save

Status: fixed.

## How it showed

In the simulator, during a sweep of [slow disks](slow-disks-leave-a-shard-without-a-leader.md). A shard's majority took 2 s for each save, and three clients each set the same key as soon as they had their last answer.
The first two writes committed, and all others were refused for the remaining 35 s. The shard kept its leader. A single writer of a key is served.

The refusals were definite, and nothing was lost. 499dc03 had the bug too: with saves of 0.9 s it kept its leader, and twelve writers committed nothing in a minute.

## Cause

A write waits at its key for the one before it. The leader abandons it once it has waited past its deadline, which is shorter than a save. It keeps its place at the key until that refusal is saved,
which takes one or two saves more. By then the next write has come, has waited behind it, and has been abandoned in turn. So the key is never free.

## Fix

A transaction of one shard that waits for a lock, or votes late because its keys are being read, is not abandoned as overdue before its proposal has committed, since its refusal would commit no sooner. By then the writes ahead of it
are usually done, and it votes. If not, it is abandoned as before. See `query_overdue`, in `crates/protocol/src/delivery/status.rs`. The rules for locks and votes are the same.

Its client may give up meanwhile, and read the keys to see whether it has had an effect. So from its deadline on, reads wait for it as for a write that has been voted on.
If reads wait at its keys already, later ones would join them and pass it, so it is then abandoned as before. So are flushes, and scripts that the leader may run again.

With saves of 2 s, three writers now commit 30 to 45 times a minute, and twelve 180 times. They are not served evenly: some may still be refused each time.
[Transactions that span shards](cross-shard-writers-starve-on-slow-disks.md) are not helped.

## Test

In `testing/sim/tests/sim/slow_disks.rs`: `writers_of_one_key_are_served_on_slow_disks` and `no_read_passes_a_write_that_waits_past_its_deadline_and_then_commits`.
For late votes, `writers_of_a_key_that_is_being_read_are_served_on_slow_disks` and `no_read_passes_a_write_that_votes_late_past_its_deadline`.
The mutants are `WaitersStarveOnSlowDisks`, `LateVotersStarveOnSlowDisks`, `ReadsPassAnOverdueWrite` and `ReadsJoinAheadOfAnOverdueWrite`.

## Cost

Nothing changes while entries commit within 0.7 s. Otherwise reads of such a write's keys wait for it, and may be refused.

## Attempts that failed

Sparing only a write that waits behind one that is being abandoned also ends the starvation, but served far fewer. Adding that rule to the fix changed nothing.

## Review

A model review found no wrong answer, and one gap, which is closed. While a key is being read, its writers vote late. They then wait for no lock, so the fix did not cover them, and all were still refused.

On real processes, with each synced write delayed, three clients set one key. These are their commits in about 35 s:

| Save | Reader | Before | The first fix | With late votes |
| --- | --- | --- | --- | --- |
| 2 s | none | 0 | 18 | not run |
| 2 s | five reads a second | 0 | 8 | 14 |
| 0.9 s | five reads a second | 0 | 0 | 15 |

In the last case a quarter of the reads were refused, against 1% while no write got through. With saves of 2 s it was four fifths, against half. Every outcome matched the data, and no read missed a write that was 1.5 s old and then committed.

A kept write has its timestamp already, so later writes, scripts and snapshots queue behind it. Reads and chunks of scans wait as for a vote, and that mark goes with the lock. It is abandoned once its proposal has committed, if it still waits.
A new leader inherits it, as it did when the entry that abandoned it was lost.

Over 2,000 simulated runs mixed writes, counters, lifetimes, scripts and reads on slow and stalled disks, half of them with leaders that were killed, paused or replaced. None broke the history, or left a key stuck.
In six, a read missed a write that had been sent 1.9 s before and then committed. Each had been taken up or proposed late, because of a pause or an election, and had not reached its leader's deadline.

Another model review attacked the rule for late votes, and found no fault. A write that it keeps gets the same mark as one that waits for a lock, and the mark goes when the lock does. If the reads stop, the write is abandoned as before.
960 simulated runs combined stalled and slow disks, sets, adds and lifetimes, rival transactions, reads that stop, and a leader killed before or after the deadline. The write committed in 702.
No read sent from 0.8 s on missed it, and its keys were free afterwards. With the mark taken out, 390 of the runs failed.
