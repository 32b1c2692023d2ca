# A committed block said `REFUSED`

Status: fixed.

## How it showed

A model testing upgrades queued `XADD` and `XINFO GROUPS` on a node with an empty disk. The block committed, and its reply had "REFUSED … try again" for the `XINFO`. A client that did so wrote twice.

## Cause

At level 1 the command does not read the groups. That the stream had some was noticed only while the reply was written.

## Fix

The block is refused before it is sent, unless its node knows that level 1 is still active everywhere. If a whole upgrade passes between that and the commit, the command shows the true number of groups, with null for all their figures.
A step that fails on a stream with groups would be better, but level 1 has none, and nodes of 0.2.0 could not run a new one.

## Test

`crates/commands/tests/session/levels`: `a_block_does_not_run_at_the_level_that_it_was_queued_at` and `a_node_that_is_behind_shows_saved_groups_and_no_error_after_a_commit`.
