# Finalizing an upgrade scrambled a saved answer

Status: fixed. [Rejections](saved-rejection-names-a-neighbour.md) were fixed later.

## How it showed

A model testing upgrades resent a block with `XINFO GROUPS` under its token, after `skein upgrade --finalize`. An `LPOP` that had taken a job answered null, and a `GET` showed another key's value.

## Cause

A token saves outputs by position. `XINFO GROUPS` and `XINFO STREAM FULL` have one step more from level 2 on, and the node that got the resend went by its own plan. No other command's positions depend on the level.

## Fix

`saved_answer.rs` moves an answer into the positions of the node's own plan. The number of outputs tells exactly how many of those commands were short, even if the level rose within the block.

Giving level 1 a filler step would not do: nodes of 0.2.0 at level 1 would misread that, and their tokens would still have to be read.

## What was left

A rejection has only a position. It is read in the layout in which that step could have caused it. If both fit, as with two `REQUIRE`s in a row, the resend has the right outcome, but the number of a command next to the right one.
0.2.0 saves the same bytes for the first at level 2 as for the second at level 1, and this release must save what 0.2.0 does. It takes a cluster that leaves level 1 within the token's lifetime.

## Tests

`crates/commands/tests/session/levels`.
`releases.rs` resends every command at every level, against the records that the code of 0.1.0 and 0.2.0 saved for it.

## Cost

One more pass over a block's steps and one over its commands.
