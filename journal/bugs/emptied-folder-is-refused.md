# A node refused its folder if that had been emptied while it ran

Status: fixed.

## How it showed

A running follower's files were deleted. At its restart it said that the folder "is no node's folder, and is not empty, for it holds "reserve"", and stayed down. It should have caught up, as on any empty disk.

## Cause

A running node makes its reserve again within two seconds, and may write a note. Since [an earlier fix](wrong-data-folder-loses-its-draft.md), a folder without an `identity` may hold neither.

## Fix

It may also hold a `reserve` of length 0, notes that are sealed with this node's name, and drafts of notes. The node then starts as after a rebuild, which keeps the notes too.

## Test

`crates/storage/tests/data_dir.rs`: `a_folder_that_was_emptied_under_its_running_node_is_claimed_by_that_node_alone`. On real processes the node now catches up.

## Cost

Somebody else's empty file called `reserve`, or one such as `time.note.new`, would be removed from a folder that holds nothing else.

## Attempts that failed

None.

## Review

Read, and no fault was found. A folder with any other file, or with another node's note, is still refused, and a running node keeps its lock on a folder that is emptied.
The claimed folder starts with an empty log, so it catches up before it votes. A note that is left can do no more than after a rebuild: the time is a lower bound for one origin and one boot,
and the origin and the order can only make the node refuse a bootstrap or a config.
