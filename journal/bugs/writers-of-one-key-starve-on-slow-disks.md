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

A transaction of one shard that waits for a lock is not abandoned as overdue before its proposal has committed, since its refusal would commit no sooner. By then the writes ahead of it
are usually done, and it votes. If not, it is abandoned as before. See `query_overdue`, in `crates/protocol/src/delivery/status.rs`. The rules for locks and votes are the same.

Its client may give up meanwhile, and read the keys to see whether it has had an effect. So from its deadline on, reads wait for it as for a write that has been voted on.
If reads wait at its keys already, later ones would join them and pass it, so it is then abandoned as before. So are flushes, and scripts that the leader may run again.

With saves of 2 s, three writers now commit 30 to 45 times a minute, and twelve 180 times. They are not served evenly: some may still be refused each time.
[Transactions that span shards](cross-shard-writers-starve-on-slow-disks.md) are not helped.

## Test

In `testing/sim/tests/sim/slow_disks.rs`: `writers_of_one_key_are_served_on_slow_disks` and `no_read_passes_a_write_that_waits_past_its_deadline_and_then_commits`.
The mutants are `WaitersStarveOnSlowDisks`, `ReadsPassAnOverdueWrite` and `ReadsJoinAheadOfAnOverdueWrite`.

## Cost

Nothing changes while entries commit within 0.7 s. Otherwise reads of such a write's keys wait for it, and may be refused.

## Attempts that failed

Sparing only a write that waits behind one that is being abandoned also ends the starvation, but served far fewer. Adding that rule to the fix changed nothing.
