# A folder that had just been formatted was still locked

A test that made a local cluster failed once on a busy machine: a node found its new folder in use by another process.

## Cause

Formatting locked the folder with `flock`, and released it by closing the file. Another thread of the same process was starting a program just then. Until its `exec`, that child
has a copy of every open file, and so of the lock. Only a program that makes clusters in several threads can meet this.

## Fix

Formatting unlocks the folder, which acts on every copy. `identity::tests::a_formatted_folder_is_free_although_another_thread_starts_programs` fails without that.
