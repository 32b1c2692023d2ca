# A node deleted or overwrote single files that were moved into its folder

Status: fixed. A peer's table, or one without a label, is kept from level 3.

## How it showed

The manual warned of it, and a model staged it in the storage's tests. Another node's table or segment under an unused number was deleted at the next start.
A running node wrote over it when it came to that number. A half-finished `mv` into the wrong folder could so destroy the last copy of a shard.

## Cause

A crash leaves unlisted files, so a start deleted all of them unread. New files were opened whether or not they existed.

## Fix

A start reads the label of each unlisted file, and moves those that no crash of this node can have left to `quarantine/N.foreign`. A new table or segment never takes a name that exists.

The label cannot tell a peer's table from what an interrupted snapshot leaves, and an unfinished table has none. So the last six digits of a new table's number are a hash of the rest and of the store's random id.
A node knows its own files by their names, at no write. Those that 0.2.0 has numbered are listed once in a note, at the first start at level 3. Until then the label decides, or an ordinary upgrade would put leftovers in quarantine.

A segment without an intact label is still deleted. No node could open it.

## Test

In `crates/storage/tests`: `a_file_that_is_not_listed_is_kept_unless_a_crash_may_have_left_it`, `from_level_3_on_a_table_is_deleted_only_if_the_node_has_made_it` and `single_files_are_not_written_over`.
That one cannot guess a table's number, so the store's own tests have `a_new_table_passes_over_the_names_of_files_that_were_moved_in`.

## Cost

One `stat` for each new table. A start that finds unlisted tables of a peer reads its log twice.

## Attempts that failed

None was built. Keeping every doubtful table would leave a half-received snapshot on a disk that needs the room for the next.
