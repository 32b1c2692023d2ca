# A moment without disk space ended all cursors

Status: fixed. Suspected by a model testing copies, and staged on the simulated disk.

## How it showed

One write of the change log failed for lack of room. The changes that had been saved earlier in that file were gone too. Replicas fill together, so all can have that gap.

## Cause

Any failed write discarded its whole file. A disk that counted as full also deleted every inherited log, however small.

## Fix

Up to 16 MiB of frames wait in memory for room, where readers get them, and the file is continued afterwards. Inherited logs stay while they fit in the room that the reserve keeps for changes.

## Test

`change_log::tests::frames_wait_for_a_disk_that_is_briefly_full`. `a_write_that_fails_is_a_gap` now fails a write that is too large to wait.

## Cost

Up to 16 MiB of memory. A full disk still cuts the log down to its share of the reserve, 8 MiB at most, since commits come first.
