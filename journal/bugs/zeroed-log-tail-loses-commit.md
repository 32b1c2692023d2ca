# Zeros at the end of the log were taken for a torn write

Status: fixed.

## How it showed

Two of three replicas acknowledged a write and were killed. One sector of that write, or all of the file from there on, was then zeroed on
both disks. They started without a word, and the shard served without the write. At a tolerance of 0, one such disk was enough.

## Cause

Free space in the log was filled with zeros. So recovery had to take a sector of zeros for one that a torn write had not reached.

## Fix

Free space is filled with blank sectors, which hold nothing and have a right checksum. A sector of zeros fails its checksum like any other damage.
A start erases a torn frame with blank sectors too. A power cut can still leave zeros where a file was growing, so this needs
[the fix for grown segments](grown-log-segment-cut-short.md).

The simulator and `skein check` aimed their flipped bits at everything before a file's last byte that is not zero. They now skip blank sectors, so they still hit frames.

## Test

In `crates/storage/src/log/tests.rs`: `zeros_in_the_last_saves_are_not_taken_for_a_torn_write`. Without the fix the log opens, and lacks the last saves.

Two tests of torn writes put zeros where a sector had not arrived. They now put back what the log had there before.

## Cost

The disk format changes. Filling writes as many bytes as before. A file system that compresses can no longer store free space as holes. Speed was not measured.

## Attempts that failed

None.

## Review

Read for zeros that a start overlooks, and for honest ones that it takes for damage. None were found. The two changed tests tear the same sectors as before, and demand the same result.
