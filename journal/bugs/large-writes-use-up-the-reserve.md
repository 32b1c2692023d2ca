# A few large writes could use up the reserve

Status: fixed.

## How it showed

With `--memory 64MiB`, `MSET`s of 7 MB reached a shard whose disks were nearly full. No replica could save a checkpoint, and `DEL` and `FLUSHALL` were refused for good.

## Cause

The reserve's margin was a sixteenth of the memory, down to 4 MiB. But what one transaction may log and write does not depend on the memory.

## Fix

The margin is 64 MiB. On a disk of less than 1 GiB it is a sixteenth of the disk, and the replica keeps telling its peers so. The leader then refuses a transaction that logs and writes more than the smallest margin,
and rests after other large writes, so that the nodes can look at their disks (`delivery/flow/small_disks.rs`). It knows what a part writes only at its vote. A verdict may not depend on a disk, so it abandons the
transaction in place of its first vote. It does the same, on disks of any size, to a large write that was admitted before the shard became full.

Not counted: a transaction that a new leader has inherited, which cannot be abandoned. That is [a bug of its own](inherited-replies-use-up-the-reserve.md).

## Test

`a_disk_is_full_while_the_largest_transaction_still_fits` in `crates/storage/src/reserve.rs`. `a_transaction_that_the_smallest_margin_cannot_hold_is_refused` and
`large_writes_that_came_together_stop_once_small_disks_are_full` in `testing/sim/tests/sim/full_disks.rs`.

## Cost

A node with less than 1 GiB of memory sets aside up to 75 MiB more, and counts as full up to 120 MiB sooner. A node with less than 512 MiB free makes checkpoints more often.

With a disk of less than 1 GiB, a shard refuses transactions above the margin however much is free: on 128 MiB, more than 4 MiB of new values. It takes two or three margins' worth of large values a second.
The wire format has two new messages.

## Attempts that failed

The margin alone left the bug on disks of 128 MiB. A margin in the header of the group's messages never reached a steady leader, because acks have no header.

## Review

On disks of 128 MiB, large replies still used up the reserve. That is fixed for [the shard's own](large-replies-use-up-the-reserve.md), and for [those of other shards](other-shards-replies-use-up-the-reserve.md).
