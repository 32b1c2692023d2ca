# A stream of large replies could use up a small disk's reserve, and the replica did not heal

Status: fixed.

## How it showed

In [the check of the promises](../promise-check-earlier.md), at 8bcaa85 and 62c74ba. Shard 0 had disks of 128 MiB, which nothing else used. Six clients sent blocks that wrote on it and read up to 3.6 MB on other shards, until it was nearly full.

- Without any fault, the store's manifest grew to 22 MiB, where the margin is 8 MiB. In two runs of five a replica had no byte left. One healed after `FLUSHALL`. The other was still full 25 s later, when its peers' stores held 1 MB.
- With failovers, and with tokens that saved the replies, a replica had no byte left in six runs of nine. In two of those a peer had restarted and [waited for it](../counting-every-replica.md).
  Two minutes later the shard still refused everything, and asked for `skein confirm-not-restored`.

Every answer was right.

## Cause

A checkpoint holds each reply until its delegate has released it and the other shards have confirmed its end, which took a second or more. But the leader let a margin's worth through every 150 ms,
so a checkpoint could hold several margins. It lies in the manifest, which is written beside the old one, and the reserve did not count it. Without a checkpoint the log is not trimmed.

A replica that had run out then stayed so, for several reasons:

- A manifest or an extension of the log that did not fit kept what it had written, so each took the last page from the other.
- The log's next segment had up to 16 MiB, however little was free. If that did not fit, the current segment grew, and trimming gives none of that back.
- Spare segments were removed only after a save had succeeded. If there was no page for the new list of segments, they were forgotten, and stayed until a restart.
- It [discarded its store](full-replica-never-heals.md) only if its peers' stores were smaller, although 48 to 84 MiB of log filled the disk.

## Fix

With a small margin, the leader does no expensive work while the large replies of the last second exceed a quarter of it and are not forgotten. Meanwhile it asks for their release every 12 ms, and a delegate
that holds a large reply answers at once (`delivery/flow/small_disks.rs`). This only delays. Older replies do not count, since their delegate may be down. The reserve counts them instead, as it now counts the checkpoint's transaction table.

A write that does not fit gives its space back. A new segment takes at most an eighth of what is free. Spares are also removed while a save waits, and a removal that fails is repeated.
A replica whose log has no room counts that log toward the gain of discarding, beyond 16 MiB and beyond a quarter of its store. The proof that the store is obsolete is unchanged.

On real processes with disks of 128 MiB, on a busy machine, under the loads above, with data that nearly filled the disks:

| | Runs | With failovers | Largest manifest of a run | Runs with no byte left | Shard refused `DEL` after the load |
|---|---|---|---|---|---|
| Before | 12 | 9 | 10 to 20 MiB | 9 | 5 |
| After | 35 | 28 | 3 to 9 MiB | 4 | 0 |

Those four found room again by themselves. In the two that we looked into, a replica was copying a snapshot that did not fit.
In one run, at a load of over 250 on 32 cores, `FLUSHALL` was refused for 5 s while writes and deletes went through. We did not find out why, and it did not recur.
Disks that started with 1 GiB and were shrunk to 240 MiB have the whole margin, so the leader does not wait there. With failovers and tokens, one had no byte left for a while in two runs of five before, and in one of seven after. None stayed stuck.

## Test

`the_replies_in_a_checkpoint_fit_in_a_small_margin` in `testing/sim/tests/sim/full_disks.rs`, `a_replica_whose_disk_is_full_of_its_log_catches_up` in `crates/cli/tests/cluster/full_disks.rs`,
and the last five tests in `crates/storage/src/log/tests.rs`.

## Cost

With a disk of less than 1 GiB, replies of megabytes pass one at a time. The load above made about eight commits a second, on a busy machine. If the delegate of such a reply dies, other expensive requests on that shard wait for up to a second.

On any disk the reserve grows by the size of the transaction table, and a delegate may release a reply of more than 16 KiB sooner. With less than 128 MiB free, new log segments are smaller. No format or message has changed.

## Attempts that failed

Two other changes were tried first, on real processes, with disks of 128 MiB and no faults.

1. A reply of 256 KiB or more weighs a whole `forget_batch`, so its delegate releases it at once, and the leaders sweep at once.
2. `reclaim_bytes` also counts the checkpoint's transaction table, twice.

| Change | Runs | Largest manifest of a run | Least free space of a run | Runs with no byte left |
|---|---|---|---|---|
| None | 5 | 19 to 21 MiB | 0 to 0.1 MiB | 4 |
| The first | 6 | 7 to 15 MiB | 0 to 4.9 MiB | 1 |
| Both | 6 | 7 to 11 MiB | 0 to 4.9 MiB | 1 |

The first halves the manifest, but that still outgrows the margin, and disks still fill. It also costs a sweep for each large reply on disks of any size. The second made no clear difference. Neither was kept, nor tried with failovers.

What they lacked was that the leader waits for the forgetting.

## Review

A model review found no risk to a commit. A segment is cut back only to the size in the saved list, since no error after the list's rename counts as a full disk. Only spares become surplus, and their files go after a list without them is durable.
Discarding still needs a majority of peers with checkpoints beyond the replica's log, so replicas cannot discard on each other's word. It does happen more often, on disks of any size, and costs a copy of the store.
The pause for each reply ends after a second at most. The same change also put off deliveries without a limit, which [was undone](inherited-replies-use-up-the-reserve.md#review). The table above was measured with that.
Without it, in ten more runs of those loads, at least 192 KiB stayed free, and `DEL` and `FLUSHALL` went through afterwards.

**"Fixed" means that the shard goes on deleting and that a replica heals,** which is what [promise 5](../../docs/promises.md#5-unavailable-means-delay-or-refusal) says. One replica can still be without a byte for a while after a failover.
The refused `FLUSHALL` stays unexplained. That run's writes and deletes probed only the small shard, so another shard may have been the slow one.

`a_replica_whose_disk_is_full_of_its_log_catches_up` is new with this fix. Before it was committed, its last wait was changed to go on writing until the store is discarded. That is needed, because the peers must save a checkpoint beyond the
replica's log, and it asserts no less: without the change to `discard.rs` it failed in three runs of three. But it depended on timing. If the replica stood still for 4 s while its log filled, the log never ran out of room, and the test failed.
The writes now wait for the replica. It passes with pauses of 4 and 8 s, and with three copies on two cores.
A further model review found that change as strict: no assertion differs, and the log cannot fill before all 400 keys are written.

**A counter that was one too high.** In one run with tokens and failovers, a client's last three commits returned one more than it had counted, on both shards alike. The script then took an `OUTCOME` that stayed refused for an abort,
and that run had two of those. A commit behind one of them explains it. The log does not name their clients, so that is not proven. It also lacks the mismatch at the final read, which the script skips if it is refused, as that run's `FLUSHALL` was.
With the script corrected, 15 more runs had no wrong count. Five of them had impatient clients and two cores, and asked for 2,778 outcomes. Of the 108 that first got a refusal or no answer, 76 had committed.
