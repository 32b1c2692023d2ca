# A formatted folder was unreadable to its owner, and stray files in it went unnoticed

Status: fixed.

## How it showed

A model review ran `skein format` as root on a folder of the node's user, and the node without systemd. It stopped with "cannot use .: Permission denied".

The review also put files in a formatted folder. The node used it, although it refuses any other new folder with unknown files.

## Cause

`identity` belonged to root, with mode 0600. And the first start on a formatted folder skipped the check that it is empty.

## Fix

Root gives `identity` to the folder's owner, and the error names that file. Both kinds of first start share the check, and the folder keeps its id when it is refused.

## Test

`a_folder_that_root_has_formatted_can_be_read_by_its_owner` and `a_node_leaves_a_formatted_folder_with_unknown_files_alone`, in `crates/cli/tests/cluster/founding.rs`.

## Cost

None.

## Attempts that failed

None.
