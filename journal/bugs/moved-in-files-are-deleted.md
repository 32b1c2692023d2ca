# A node deleted or overwrote single files that were moved into its folder

Status: fixed for files whose label can be read.

## How it showed

The manual warned of it, and a model staged it in the storage's tests. Another node's table or segment under an unused number was deleted at the next start.
A running node wrote over it when it came to that number. A half-finished `mv` into the wrong folder could so destroy the last copy of a shard.

## Cause

A crash leaves unlisted files, so a start deleted all of them unread. New files were opened whether or not they existed.

## Fix

A start reads the label of each unlisted file, and moves those that no crash of this node can have left to `quarantine/N.foreign`. A new table or segment never takes a name that exists.

A table of a peer in the same history is still deleted, since an interrupted snapshot leaves the same bytes. So is a file without an intact label.

## Test

In `crates/storage/tests`: `a_file_that_is_not_listed_is_kept_unless_a_crash_may_have_left_it` and `single_files_are_not_written_over`.

## Cost

One `stat` for each new table. A start that finds unlisted tables of a peer reads its log twice.

## Attempts that failed

None.
