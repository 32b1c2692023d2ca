# A node that restarted by itself could write or delete files outside its folder

Status: fixed.

## How it showed

Twice, a run of the cluster tests left an empty file called `reserve` in the folder that the tests ran in.

## Cause

A node names its files relative to its data folder, which is its working directory. To restart, it changed back to the folder that it had been started in, because its arguments may be relative, and then ran its program again.
Its other threads ran on between those two steps. Whatever they then opened, renamed or removed was in the wrong folder.

## Fix

It stays in the data folder, and passes the other one to the new program in `SKEIN_RESTARTED_FROM`. That changes to it before it opens anything.

## Test

`crates/cli/tests/cluster/repair.rs`: `a_node_that_restarts_by_itself_stays_in_its_folder_until_then_and_may_have_relative_paths`. It checks the folder in which the new program begins. The race itself was not staged.

## Cost

An earlier build does not know the variable. Do not put one in place under a running node whose arguments are relative paths.

## Attempts that failed

None.

## Review

Read for a leak of the variable, and found none. It is set only for the program that replaces the node, a node starts no other process, and only `skein node` reads it. So `skein up` and its nodes never get it from a node.
Its value is absolute, and each restart sets it anew. Nothing is opened by a relative path before it is used. As before, a node whose first folder has been removed ends with an error instead of restarting.
