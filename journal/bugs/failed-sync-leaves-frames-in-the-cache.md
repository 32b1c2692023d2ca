# After a failed sync, a start counted log blocks that were not on the disk

Status: fixed.

## How it showed

It was found by reading the code, and shown on the simulated disk. The review staged it on a real kernel.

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

A node never lists a table or a small file of its own whose sync has failed. Restored copies of those had [the same bug](restart-serves-from-a-file-whose-sync-failed.md).

## Test

The simulated disk used to keep the changes of a failed sync for the next one. `Disk::fail_next_sync` loses them as Linux does.

`crates/storage/src/log/tests.rs`: `a_start_whose_sync_finds_no_room_stops_and_the_next_counts_only_what_is_on_the_disk` and `a_restart_does_not_count_a_save_whose_sync_failed` fail without the fix.
`a_save_whose_sync_finds_no_room_is_written_again` covers the retry that remains.

## Cost

A start always reads its log from the disk. It mostly did before, because direct writes bypass the cache. The call is made only on Linux.

## Attempts that failed

None. Stopping alone would not do, because a supervisor's restart is the same retry.

## Review

A model review found no fault in the fix, and closed [the gap that it left](restart-serves-from-a-file-whose-sync-failed.md).

- On ext4, [a segment's sync was made to fail](restart-serves-from-a-file-whose-sync-failed.md#how-it-showed) before the start. At ec523ab5 the node served, acknowledged a write, and quarantined its log after a remount. Now it finds the damage before it serves.
- On ext4, tmpfs, XFS and Btrfs that another program had filled, a node started and took a `DEL`, after a kill and on a copy that was not synced yet. No sync at a start failed for lack of room.
  Btrfs needs room even to overwrite. There the log's first save found none in 1 start of 48, and in 2 of 57 at ec523ab5. The other program had filled the disk again before each start.
- The order is right: the sync leaves the pages clean, the eviction drops them, and the frames are read afterwards. The call never drops a dirty page or a page of tmpfs. It skips mapped pages, and a node maps no file.
- A restart with a log of 32 MiB took 0.37 to 0.50 s, and 0.38 to 0.48 s before. Tables stay in the cache.
- The empty `evict` for other systems was read, and not compiled.
