# A running node overwrote a log and a store that were moved into its folder

Status: fixed.

## How it showed

A shard's nodes had started on empty folders, and waited. The operator moved the real `log/` and `store/` in, and restarted them two minutes later.
By then each node had truncated a segment of the real log. All three were quarantined, and the writes in it were gone.

## Cause

Labels are read only at a start, and later files were made, renamed and removed by their paths.

## Fix

The log and the store each keep their index (`segments`, `manifest`) open. Before a file is made, renamed or removed, the index at the path must still be that file, with the
checksum that this process gave it. So must it before the marker for a rebuild or a discarding is written. A copy in place reaches the segments that the node has open, so every save
of the log checks the checksum too. Otherwise the node stops with an I/O error. It is never `Corrupt`, which would quarantine the real files.

## Test

`crates/storage/tests/moved_in.rs`: `a_log_is_not_written_to`, `a_store_is_not_written_to` and `neither_is_marked_for_quarantine_or_deletion`.

## Cost

Each save of the log reads one small cached file, and waits if the list of segments is being replaced. Speed was not measured.
A node whose index or whole folder is deleted while it runs now stops at its next checkpoint or new segment.

## Attempts that failed

None. A check and the step after it are not atomic, and a copy is noticed only once it has come to the index. So the manual still says to stop the node first.

## Review

Files that are moved in after the node has stopped [were deleted by a marker that it had left](old-marker-discards-moved-in-files.md). That is fixed. By the code, a `rebuild` that is left only quarantines them.
