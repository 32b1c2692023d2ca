# A command that was killed as it started a local node left that node untracked

Status: fixed.

## How it showed

`skein restart` of 60 × 3 was killed after 1.5 s. The next one hung for good, and `skein down` would have left one node running.

## Cause

A node inherits the lock on a draft of its pid file, which its starter then fills in and renames. Killed in between, the starter left a node with no pid file, and the next start waited for the draft's lock.
Starting 60 nodes at once made that gap easy to hit.

## Fix

If a draft is locked, the node is the process that has it as its standard input. That needs `/proc`.

## Test

`crates/cluster/src/local/process.rs`: `a_node_is_found_although_its_starter_was_killed_before_it_wrote_the_pid`.
