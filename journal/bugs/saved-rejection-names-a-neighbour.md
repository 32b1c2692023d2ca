# A saved rejection can name a neighbouring command

Status: open, and no fix can cover every case. Found by the model that fixed [the saved commits](finalize-scrambles-a-saved-answer.md).

## How it showed

A block with `XINFO GROUPS` or `XINFO STREAM FULL` is rejected at level 1, and resent after finalizing. The outcome is right, but the error can give the number of another command.

## Cause

The token saves the position of a step, and those commands have fewer steps at level 1. Unlike a commit, a rejection has no outputs that show its level.

## Why no fix is possible

One block can be declined by its second `REQUIRE` at level 1, or on other data by its first at level 2. Released programs save the same record for both, byte for byte, and the data may have changed since.
The record's date does not help, since nodes change level at different moments and none notes when. Leaving the number out would break every client that reads `DECLINED n`.

A node that noted when it left level 1 could still be right about most records, so the proof covers only those from about that moment, or from an upgrade that 0.2.0 finalized.

It ends an hour after a cluster has left level 1, and an upgrade from level 2 does not have it.

## Attempts

43785e40 left the number out of a rejection that was sent before its node had left level 1. It was undone with [the counts of subscribers](publish-counts-only-one-nodes-subscribers.md) in the same commit, and for no fault of its own.

## Test

`a_saved_rejection_can_fit_two_commands_and_stays_a_rejection` in `crates/commands/tests/session/levels/mod.rs` compares the two records. The test after it is expected to fail.
