# A stream of large replies can use up a small disk's reserve, and the replica may not heal

Status: open.

## How it showed

In [the check of the promises](../promise-check.md), at 8bcaa85 and 62c74ba. Shard 0 had disks of 128 MiB, which nothing else used. Six clients sent blocks that wrote on it and read up to 3.6 MB on other shards, until it was nearly full.

- Without any fault, the store's manifest grew to 22 MiB, where the margin is 8 MiB. In two runs of five a replica had no byte left. One healed after `FLUSHALL`. The other was still full 25 s later, when its peers' stores held 1 MB.
- With failovers, and with tokens that saved the replies, a replica had no byte left in six runs of nine. In two of those a peer had restarted and [waited for it](../counting-every-replica.md).
  Two minutes later the shard still refused everything, and asked for `skein confirm-not-restored`.

Every answer was right.

## Cause

A checkpoint holds each reply until its delegate releases it, which it does once a second. But the leader lets a margin's worth through every 150 ms, so a checkpoint can hold several margins.
It lies in the manifest, which is written beside the old one, and `reclaim_bytes` does not count it. The four full disks that were listed had a manifest of 11 to 17 MB, and a part of the next.

Without a checkpoint the log is not trimmed. And a replica [discards its store](full-replica-never-heals.md) only if its log waits for room and its peers' stores are smaller. So one whose store alone is stuck does not, nor does one that is full of its log.

## Fix

None. Add space, or use disks of at least 1 GiB. Neither was tried with this load.

## Test

`the_replies_in_a_checkpoint_fit_in_a_small_margin` in `testing/sim/tests/sim/full_disks.rs` is expected to fail. It shows a checkpoint of four margins. It does not show the stuck replica.

## Cost

None.

## Attempts that failed

None was made. The reserve could count the manifest, and a delegate could release large replies at once.
