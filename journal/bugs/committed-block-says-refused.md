# A committed block said `REFUSED`

Status: fixed.

## How it showed

A model testing upgrades queued `XADD` and `XINFO GROUPS` on a node with an empty disk. The block committed, and its reply had "REFUSED … try again" for the `XINFO`. A client that did so wrote twice.

## Cause

At level 1 the command does not read the groups. That the stream had some was noticed only while the reply was written.

## Fix

No reply to a commit has an error any more. If an upgrade overtakes the command, it shows the true number of groups, with null for all their figures.
A step that fails on a stream with groups would be better, but level 1 has none, and nodes of 0.2.0 could not run a new one.

## Test

`crates/commands/tests/session/levels.rs`: `a_node_that_is_behind_shows_saved_groups_and_no_error_after_a_commit`.
