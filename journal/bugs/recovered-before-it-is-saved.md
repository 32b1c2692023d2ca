# A replica on an old disk reported that it had recovered before it had saved what it copied

Status: fixed.

## How it showed

s0b restarts on an old copy, and its disk hangs as it saves the copied blocks. It is shown as a follower. A crash brings back the old copy, and with s0a's disk
lost a write is gone.

## Cause

`copy_log` waited for a complete disk, which an old copy is from the start.

## Fix

A recovery ends only when no save is under way, and the whole log and the hard state are saved.

## Test

`testing/sim/tests/sim/outdated_disks.rs`: `an_old_disk_has_recovered_only_once_it_has_saved_what_it_copied`.

## Cost

A restart that copies anything takes one more save.

## Attempts that failed

None.

## Review

Read for answers and fences that arrive while the last save is under way, which only add a save. Nothing was found, and the sequence that showed the bug held again.
