# Writes with large replies used up a small disk's reserve

Status: fixed.

## How it showed

A shard had nearly full disks of 128 MiB. It got 24 blocks, each with a small `SET` and an `MGET` of 7 MB on that shard. Two committed, no byte was left free, and `DEL` was still refused 30 s later.

## Cause

A write's reply is logged, and is also in each checkpoint until its delegate releases it. The leader counted it once against the margin, and did not rest after it.

## Fix

A reply counts twice, for the limit and for the rests. Such blocks are now refused, and of those with 3 or 4 MB one commits before the shard counts as full. The replies of a transaction's other shards were [a bug of their own](other-shards-replies-use-up-the-reserve.md).

## Test

`the_replies_of_writes_count_against_a_small_margin` in `testing/sim/tests/sim/full_disks.rs`.

## Cost

With a disk of less than 1 GiB, a write's reply may have half a margin: 4 MiB on 128 MiB.

## Attempts that failed

A rest for the reply's single size still let two commit.

## Review

The test fails if the reply counts once, and if the vote is followed by no rest for it. The saved answer of a token counted too, so [a commit's outcome could be refused for good](small-disk-refuses-a-saved-answer.md). That is fixed.
