# A node overwrote the log of a backup that was made with hard links

Status: fixed.

## How it showed

A cluster was stopped, its folder was copied with `cp -al`, and it went on. When the copy was put back, it served a write that had come after it, without a word.
By the code, a copy whose log has changed more is quarantined at its start. Shards would so go back to different times, or not at all.

## Cause

The store neither recycles nor shrinks a table that has a second link. But the log overwrites its segments in place, and never looked.

## Fix

When the log is opened, each segment with a second link is replaced by a copy. A crash leaves the one or the other, and both have the same bytes.

## Test

`crates/storage/tests/moved_in.rs`: `a_backup_by_hard_links_stays_as_it_was`.

## Cost

The first start after such a backup copies the log, and on a full disk waits for room to do so. Any other start asks for each segment's metadata once more.

## Attempts that failed

None. Links that are made while the node runs are not noticed until its next start. No copy of a running node is a backup.

## Review

The test fails without the fix. The copy and then its folder are synced, and after a crash or a full disk the segment still has two links, so it is copied again. The hard state is in the log. Notes and indexes are replaced by renaming, and each start unlinks the reserve.
On real processes a backup had the same bytes after 150,000 more writes and a flush, and after a cluster had run on a linked copy of it.

One file was still written in place: a draft (`*.new`) that a crash had left. It got into the backup, and the node then made it its manifest, its list or a segment. A node that started on the backup truncated that file, in the folder that had been set aside or in a later backup.
Such a draft is now unlinked first: `a_draft_with_a_second_link_is_not_written_in_place`.
