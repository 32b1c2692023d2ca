# A folder that had just been formatted was still locked

Status: fixed.

A test that made a local cluster failed once on a busy machine: a node found its new folder in use by another process.

## Cause

Formatting locked the folder with `flock`, and released it by closing the file. Another thread of the same process was starting a program just then. Until its `exec`, that child
has a copy of every open file, and so of the lock. Only a program that makes clusters in several threads can meet this.

## Fix

The first fix unlocked the folder after formatting, which acts on every copy. That cured one caller and left the kind: a test that closed a node's folder and opened it again, beside one that ran `cp`, later failed a whole run of CI.
Now the folder's lock and the seal's each unlock when they are dropped. The other locks of files wait for their turn, or belong to a command that takes them once.

`identity::tests::a_folder_is_free_after_its_use_although_another_thread_starts_programs` and `file::tests::a_seal_is_free_after_its_use_although_another_thread_starts_programs` fail without that.
