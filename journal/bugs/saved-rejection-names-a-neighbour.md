# A saved rejection can name a neighbouring command

Status: no fix is possible. Found by the model that fixed [the saved commits](finalize-scrambles-a-saved-answer.md).

## How it showed

A block with `XINFO GROUPS` or `XINFO STREAM FULL` is rejected at level 1, and resent after finalizing. The outcome is right, but the error can give the number of another command.

## Cause

The token saves the position of a step, and those commands have fewer steps at level 1. Unlike a commit, a rejection has no outputs that show its level.

## Why no fix is possible

One block can be declined by its second `REQUIRE` at level 1, or on other data by its first at level 2. Released programs save the same record for both, byte for byte, and the data may have changed since.
The record's date does not help, since nodes change level at different moments and none notes when. Leaving the number out would break every client that reads `DECLINED n`.

It ends an hour after a cluster has left level 1, and an upgrade from level 2 does not have it.

## Test

`a_saved_rejection_can_fit_two_commands_and_stays_a_rejection` in `crates/commands/tests/session/levels/mod.rs` compares the two records.
