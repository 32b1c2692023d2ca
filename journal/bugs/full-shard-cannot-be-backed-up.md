# A shard with full disks could not be backed up or exported

Status: fixed.

## How it showed

A model testing backups filled a shard's disks. `skein backup` and `skein export` failed at once: "shard 0 no longer has all changes since this cursor".

## Cause

Every copy reads the change log up to its moment, and that log had no room on a disk that was full or nearly so.

## Fix

The reserve has room for a change log of an eighth of the margin, which is 8 MiB on disks of 1 GiB and more. A full shard changes little, and a backup reads the changes as they come.

## Test

`a_full_shard_is_backed_up_and_exported` in `crates/cli/tests/cluster/full_disks.rs`.

## Cost

A disk counts as full that much sooner.

## Attempts that failed

None.
