# A node deleted other people's files in a folder that it took for an empty one

Status: fixed.

## How it showed

`--data` named a folder with other files. The node deleted its subfolder `draft`, and files named `reserve` and `rebuild`.

## Cause

A node claimed any folder that had no `log`, `store`, `quarantine` or `restore`, and then took those names for its own leftovers.

## Fix

It claims only a folder that holds nothing but `lost+found`, and what an interrupted claim leaves: an empty `rebuild`, and `identity.new`. Otherwise it does not start, and names a file that is in the way.

## Test

In `crates/storage/tests/data_dir.rs`: `a_folder_with_other_files_is_not_claimed`. `a_new_volume_is_claimed_even_after_a_crash_in_the_first_start` guards the exceptions.

## Cost

On a volume whose root has other names, such as `.snapshot`, the node needs a subfolder.

## Attempts that failed

None.

## Review

Read for names that pass the check, and for a crash at each step of a claim. Only somebody else's `identity.new` would be overwritten.
The check was too strict for [a folder that is emptied under its node](emptied-folder-is-refused.md).
