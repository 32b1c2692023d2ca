# A save waited while a whole segment was filled

Status: fixed.

## How it showed

At 8 × 3 and 100,000 bookings a second, on a quiet machine, 34 saves took over 15 ms in 55 s. Ten of them waited 35 to 46 ms for room in the log, often on two or three nodes in the same second. On a busier host such waits were up to 200 ms.

## Cause

A new segment is filled in step with the log, and was begun once the last spare was a quarter used. But the first segments are small, come back as spares, and are used last. So 16 MiB had to be filled while 200 KiB were saved,
and the next save waited for the rest. It happened each time that a log grew longer than it had ever been.

## Fix

A log that spans several segments begins the next one when all its room, spares included, is less than half of that segment. It does not while its disk is full.

## Test

`a_large_segment_is_begun_while_small_spares_are_left_unless_the_disk_is_full`, in `crates/storage/src/log/tests.rs`. The run above was not repeated.

## Cost

A log may keep one more segment, which is at most 16 MiB or an eighth of the free space.

## Attempts that failed

I first took these saves for the doing of [flushes](../below-the-replica.md). They stayed when flushes did not sync at all.
