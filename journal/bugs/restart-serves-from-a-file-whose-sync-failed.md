# A restart served from a restored file whose sync had failed

Status: fixed.

## How it showed

A shard's sole replica ran on ext4, on a loop device whose image lay on a small tmpfs. The blocks of one file were punched out of the image, the tmpfs was filled, and the file was copied into place again.
The start's sync of it failed with `ENOSPC`, and the node stopped. Given room and started again, it served and acknowledged a write.

After a remount, which empties the page cache as a power cut does, the write could not be read. With the manifest, the list of segments or a table, the node quarantined its log and its store. With the `identity` file it refused its folder.

## Cause

As [for the log's segments](failed-sync-leaves-frames-in-the-cache.md): after a failed sync Linux keeps the pages in the cache and counts them as clean. The second start's sync succeeded, and it read the file from the cache.

## Fix

If the sync of a file that a start has found fails, the node drops the file from the page cache before it stops. The next start reads what the disk has, and treats that like any other damage. Copying the backup again mends it.

Linux reports a failed write only once, and that may be to another program, or to a node that is killed during its sync. So the manifest and the list of segments are dropped from the cache at every start, as the segments are.
A table whose failure was reported elsewhere is like one that the disk has damaged after its sync. The scrub reads every table past the cache after a start, and reported it after 6 s in a store of 22 MiB. A peer must then supply what is missing.
An `identity` file can be copied again at any time.

The node's other syncs need no eviction. Each is of a folder, of an empty marker, of a segment, or of a file that gets its name or is listed only after the sync has succeeded.

## Test

`crates/storage/tests/data_dir.rs`: `a_restart_does_not_go_on_from_a_restored_file_whose_sync_failed` and `a_start_does_not_go_on_from_a_list_whose_sync_failed_in_another_process`. Both fail without the fix.
On the real kernel the second start now acknowledges nothing, for each of the five kinds of file, and the node serves once the backup has been copied again.

## Cost

Each start reads the manifest and the list of segments from the disk. Only Linux has the call.

## Attempts that failed

None. Dropping every table at every start would make each restart a cold one.

## Review

A model review found nothing, by reading and with the tests. Eviction drops only clean pages, and follows a sync, so it cannot lose a write that could still have reached the disk. No file is mapped, which would keep its pages.
The error is of the same kind as before. If two tables fail, the start stops at the first, and the next start finds that one damaged or is told of the second. The run on a real kernel was not repeated.
