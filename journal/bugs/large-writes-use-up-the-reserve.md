# On a disk of less than 1 GiB, a few large writes can use up the reserve

Status: open.

## How it showed

With `--memory 64MiB`, `MSET`s of 7 MB reached a shard whose disks were nearly full. No replica could save a checkpoint, and `DEL` and `FLUSHALL` were refused for good.

## Cause

The reserve's margin was a sixteenth of the memory, down to 4 MiB. But what one transaction may log and write does not depend on the memory.

## Fix

The margin is 64 MiB. **It is still capped at a sixteenth of the disk, so the bug remains on a disk of less than 1 GiB.** It was seen again on disks of 128 MiB.
There the leader would have to refuse a transaction by what it will write, which it knows only at its vote. A new leader must repeat that vote, so it may not depend on a disk. This was not built.

## Test

`a_disk_is_full_while_the_largest_transaction_still_fits` in `crates/storage/src/reserve.rs`.

## Cost

A node with less than 1 GiB of memory sets aside up to 75 MiB more, and counts as full up to 120 MiB sooner. A node with less than 512 MiB free makes checkpoints more often.

## Attempts that failed

None.
