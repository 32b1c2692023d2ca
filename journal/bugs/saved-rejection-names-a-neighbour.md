# A saved rejection named a neighbouring command

Status: open after a restore, while the level rises, or if the client's clock is over 5 s ahead. Otherwise fixed. Found by the model that fixed [the saved commits](finalize-scrambles-a-saved-answer.md).

## How it showed

A block with `XINFO GROUPS` or `XINFO STREAM FULL` was rejected at level 1, and resent after finalizing. The outcome was right, but the error could give the number of another command.

## Cause

The token saves the position of a step, and those commands have fewer steps at level 1. One block can be declined by its second `REQUIRE` at level 1, or on other data by its first at level 2.
Released programs save the same record for both, byte for byte, so the right number cannot be recovered.

## Fix

Such a rejection names no command: `DECLINED a requirement is not met`, or an `EXECABORT` without a number. That takes all of these:

- The cluster was founded at level 1.
- The token's `SENT` is at most 5 s after the node left that level. After a restart, the time of its `identity` file stands in, which is never earlier.
- The position fits different commands at different levels.

A `SENT` that is further ahead passes for that of a later request. To doubt every token would take the number from clusters that left level 1 long ago.

A model testing the fix found two more gaps. A restored cluster is founded at a higher level, though its tokens are from level 1. And a node that is still at level 1 when a `ONCE` is queued doubts nothing.
Both have that same objection, since neither node knows when level 1 ended. An expected-failure test shows the first.

## Tests

`a_saved_rejection_that_fits_two_commands_names_neither` in `crates/commands/tests/session/levels/mod.rs`. The test before it compares the two records. No test on real processes covers the node's note of the time.

## Cost

In those cases the Rust client returns `Error::Unexpected` with the reply. A first attempt that meets the conditions loses its number too.
