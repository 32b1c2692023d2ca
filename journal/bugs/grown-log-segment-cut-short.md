# A log segment that had grown could lose its end unnoticed

Status: fixed.

## How it showed

Two of three replicas acknowledged a write of 600 kB, which made their segments grow. Both files were then cut short before that write. The nodes started,
and the shard served without it.

## Cause

The list of segments held the size that each was made with. A frame that did not fit was written past that size, so a file that lost only what it had gained looked whole.

## Fix

Before a frame passes a segment's end, the log fills the extension with blank sectors and saves the new size in the list. It first waits for the pool's
job, which saves its own copy of the list. A file that is shorter than listed is damaged. One that is longer has an extension that did not finish, and
that part may hold anything but a frame: a frame there shows that the list is an old one.

## Test

In `crates/storage/src/log/tests.rs`: `a_segment_that_has_grown_and_is_cut_short_is_noticed` and `a_list_from_before_a_segment_grew_is_noticed`. Without the fix the log opens in both.
`zeros_that_a_power_cut_leaves_in_an_extension_are_no_damage` and `a_save_that_found_no_room_to_extend_its_segment_can_be_repeated` guard the new steps.

## Cost

A save that makes a segment grow writes its bytes twice, and syncs four times instead of once. That is a save that is larger than the next spare, or any save
while the disk has no room for a spare. A save that finds the next spare unfinished now waits for it, which is at most 16 MiB of writing. Speed was not measured.

## Attempts that failed

None.

## Review

Read for a crash or a full disk at each step of growing. A new segment is removed only after `DiskFull`, and no step after the list's rename reports that, so a listed segment is never removed.
