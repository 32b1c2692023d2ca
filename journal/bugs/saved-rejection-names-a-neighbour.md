# A saved rejection can name a neighbouring command

Status: open. Found by the model that fixed [the saved commits](finalize-scrambles-a-saved-answer.md).

## How it showed

A block with `XINFO GROUPS` or `XINFO STREAM FULL` is rejected at level 1, and resent after finalizing. The outcome is right, but the error can give the number of another command.

## Cause

The token saves the position of a step, and those commands have fewer steps at level 1. Unlike a commit, a rejection has no outputs that show its level.

## Fix

None yet.

## Test

One in `crates/commands/tests/session/levels/mod.rs`, which is expected to fail.
