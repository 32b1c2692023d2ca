# A node whose file system hung accepted no connection

Status: fixed.

## How it showed

With every file call hanging, as on a network volume, a follower answered neither its peers nor `/live`, `/health` or `skein status`.

## Cause

The monitor made file calls twice a second on the main thread, which also accepts and dials.

## Fix

One thread makes those calls (`monitoring/files.rs`). The monitor reports its last results, and warns `folder_hangs` once it has waited 3 s. The other file calls that the
main thread made after it had begun to listen, in loading and in marking damage, have moved off it too.

## Test

`a_node_answers_and_says_so_while_its_file_system_hangs`, in the cluster tests' `stalls.rs`.

## Cost

One thread.

## Attempts that failed

None.

## Review

A promoted learner still saves one note on its event loop. It was left there, since a learner whose disk hangs cannot recover anyway. This was not staged.
