# A partial copy of a removed shard's change log stalled feeds and backups

Status: fixed. Found by a model testing the feed during operations. 0.2.0 has it too.

## How it showed

A node was killed during `remove-shard`, which succeeded. Afterwards the feed printed only empty lines, and `skein backup` gave up, although two replicas had the whole log. After an interrupted second `remove-shard`, all three seemed to lack its end.

## Cause

A reader took the end of any heir's copy for the end of the log, and asked no other. And an heir took the last file that it had been given for the furthest.

## Fix

The merge knows where a log cannot end: while the shard has slots, or has not resolved a timestamp at which it is needed. A copy that ends there counts as a gap, so the reader turns to the other heirs, and fails if all lack the rest. An heir looks at all its files.

## Test

`feed::resized::an_heir_with_only_the_start_of_a_log_counts_as_a_gap`, and `an_inherited_log_ends_with_its_furthest_file`.

## Cost

The first read of an inherited log indexes all its files, and no longer only those that it needs.
