# A stream of large replies can use up a small disk's reserve, and the replica may not heal

Status: open.

## How it showed

In [the check of the promises](../promise-check.md), at 8bcaa85 and 62c74ba. Shard 0 had disks of 128 MiB, which nothing else used. Six clients sent blocks that wrote on it and read up to 3.6 MB on other shards, until it was nearly full.

- Without any fault, the store's manifest grew to 22 MiB, where the margin is 8 MiB. In two runs of five a replica had no byte left. One healed after `FLUSHALL`. The other was still full 25 s later, when its peers' stores held 1 MB.
- With failovers, and with tokens that saved the replies, a replica had no byte left in six runs of nine. In two of those a peer had restarted and [waited for it](../counting-every-replica.md).
  Two minutes later the shard still refused everything, and asked for `skein confirm-not-restored`.

Every answer was right.

## Cause

A checkpoint holds each reply until its delegate has released it and the other shards have confirmed its end. Each delegate and each leader sees to that once a second, or after 4 MiB of replies.
But the leader lets a margin's worth through every 150 ms, so a checkpoint can hold several margins.
It lies in the manifest, which is written beside the old one, and `reclaim_bytes` does not count it. The four full disks that were listed had a manifest of 11 to 17 MB, and a part of the next.

Without a checkpoint the log is not trimmed, and it takes whatever room is left: stuck replicas had 48 to 84 MiB of log. And a replica [discards its store](full-replica-never-heals.md) only if its log waits for room and its peers' stores are smaller. So one whose store alone is stuck does not, nor does one that is full of its log.

## Fix

None. Both remedies were tried with this load, on real processes at 9c3ebec, on tmpfs and a busy machine.

**Adding space works, if it is enough for the log that the replica has missed.** In three runs the shard still refused writes after the load, and in two of them deletes too. Each took writes within about 2 s of getting more space, with no restart or other command.
With 512 MiB more, all replicas had caught up 3 s later. With 64 MiB more, the full replicas healed in one run. In the other, the full replica spent it all on log and was full again.

**A disk of 1 GiB is better, but can run out too.** The nodes started on such disks, which were then shrunk to 240 or 300 MiB, as if other files took the rest.
In eight runs without faults the manifest grew to 45 MiB, and at least 27 MiB stayed free. In nine with failovers and tokens, a replica had no byte left in two, and 104 KiB in a third.
Each found room again by itself, and the shard deleted after all 17 runs. That is too few to say that none can get stuck.

## Test

`the_replies_in_a_checkpoint_fit_in_a_small_margin` in `testing/sim/tests/sim/full_disks.rs` is expected to fail. It shows a checkpoint of four margins. It does not show the stuck replica.

## Cost

None.

## Attempts that failed

Two changes were tried on real processes, with disks of 128 MiB and no faults.

1. A reply of 256 KiB or more weighs a whole `forget_batch`, so its delegate releases it at once, and the leaders sweep at once.
2. `reclaim_bytes` also counts the checkpoint's transaction table, twice.

| Change | Runs | Largest manifest of a run | Least free space of a run | Runs with no byte left |
|---|---|---|---|---|
| None | 5 | 19 to 21 MiB | 0 to 0.1 MiB | 4 |
| The first | 6 | 7 to 15 MiB | 0 to 4.9 MiB | 1 |
| Both | 6 | 7 to 11 MiB | 0 to 4.9 MiB | 1 |

The first halves the manifest, but that still outgrows the margin, and disks still fill. It also costs a sweep for each large reply on disks of any size. The second made no clear difference. Neither was kept, nor tried with failovers.

Not tried: keeping the log from taking the room that the next checkpoint needs, and letting a replica discard when its store cannot save or its log fills the disk.
