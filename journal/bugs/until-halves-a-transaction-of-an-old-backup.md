# `restore --until` could restore half a transaction from a backup of 0.2.0

Status: fixed. A model testing backups suspected it from the code, and a unit test confirmed it. It was not staged on a cluster, and no release had it.

## How it showed

A backup of 0.2.0 was restored to its first moment. Its last transaction was dated at that moment, and had set two keys, of which the base had one. Only that key was restored.

That takes clocks that differ by more than the time from the copy of the key to the end of the backup.

## Cause

It came with [an earlier fix](until-has-a-later-write.md), by which a cut counts each transaction as 2 ms later than its time. A base is consistent only with all the changes up to its mark, so a backup's first moment is no earlier than any of them.
This release includes the 2 ms in that moment, but 0.2.0 did not. So a cut in the first 2 ms could leave out a change that the base needs.

## Fix

If a chain's base is in version 1 of the format, a cut is never earlier than 2 ms after its first moment.

## Cost

Such a restore can have a write that was sent up to 2 ms after the time, as with 0.2.0. Each `--until` looks for one more object.

## Test

`the_first_moment_of_a_version_1_backup_has_whole_transactions`.
