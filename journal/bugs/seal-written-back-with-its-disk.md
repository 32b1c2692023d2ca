# A seal that was restored in place with its disk lost a write

Status: fixed.

## How it showed

In [a model review of the seals](../seals.md#a-model-review), on real processes. A backup took a node's folder and its seal, as one of a whole machine's files would. The node then acked a write with one peer, which died. `cp` put both back.
The node resumed on the old disk, and served with the peer that lacked the write. That is one old copy, which the default tolerates.

## Cause

The seal named its own inode and birth time, so a copy elsewhere was void. But `cp` writes over an existing file, and keeps both.

## Fix

The seal also names its `ctime`. Every `write` changes that, no tool can put it back, and stores to a page that is already mapped leave it alone. `skein_sealed` falls to 0 if it changes.

## Test

`a_seal_that_is_written_back_with_its_disk_does_not_resume`, in `crates/cli/tests/cluster/seals.rs`, failed before the fix. The mutant is `SealSurvivesRestore`.

## Cost

A `chmod`, `chown` or `touch` of a seal voids it until the next start has recovered. So may a store to a seal whose page has been swapped out. Either way that one restart counts as a reboot. Swapping was not tried.

## Attempts that failed

None was built. A random file name for each process would not notice a backup and a restore within one process's life.
