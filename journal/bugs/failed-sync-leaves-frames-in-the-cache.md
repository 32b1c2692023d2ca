# After a failed sync, a start counted log blocks that were not on the disk

Status: fixed.

## How it showed

It was found by reading the code, and shown on the simulated disk. It was not staged on a real kernel.

- A log segment has just been copied into place, and the start's sync of it fails with `ENOSPC`. The node waits for room, and tries again.
- On a file system without direct I/O, the sync of a save fails with `EIO`. The node stops, and is started again.

In both cases the next start counted two blocks, and after a power cut the log had one. A replica may have acknowledged the other by then.

## Cause

After a failed sync Linux marks the pages clean, and keeps them in the page cache. The next sync succeeds without writing them, also in another process. A start read the log through that cache.
It also took `ENOSPC` from its sync for a full disk, after which nothing is lost.

## Fix

After its sync a start drops each segment from the page cache (`POSIX_FADV_DONTNEED`), and so reads what the disk has. What is missing there counts as a torn save, damage or an old disk, as after a power cut.
A failure of that sync stops the node, as it does for every other file that a start finds.

The other syncs were checked. A save that finds no room writes its whole frame again, and so does the extension of a segment. A table, a snapshot and the draft of a small file are written anew from their first byte.
A failed sync of a folder stops the node, or ends the preparation of a spare segment, which is then not used.

Tables and the small files are still read through the cache. A node never lists one of its own whose sync has failed. If the sync of a restored copy fails, the node stops: **copy the backup again** before the next start.
Otherwise what was not written fails its checksum later, or shows an older state.

## Test

The simulated disk used to keep the changes of a failed sync for the next one. `Disk::fail_next_sync` loses them as Linux does.

`crates/storage/src/log/tests.rs`: `a_start_whose_sync_finds_no_room_stops_and_the_next_counts_only_what_is_on_the_disk` and `a_restart_does_not_count_a_save_whose_sync_failed` fail without the fix.
`a_save_whose_sync_finds_no_room_is_written_again` covers the retry that remains.

## Cost

A start always reads its log from the disk. It mostly did before, because direct writes bypass the cache. The call is made only on Linux.

## Attempts that failed

None. Stopping alone would not do, because a supervisor's restart is the same retry.
