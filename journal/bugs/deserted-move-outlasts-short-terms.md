# A deserted move blocked all others while leaders kept changing

Status: fixed. The simulator found it, with `--lifetimes --resize --seed 4301`.

## How it showed

The source's cancel never reached the target, which then refused every later move.

## Cause

The target cancels a move that has made no progress for two deadlines. Each new leader began that wait anew, and no term lasted as long.

## Fix

A replica goes on counting from its last term, if the move is unchanged.

## Test

`moves::a_target_cancels_a_deserted_move_however_often_its_leader_changes`, with the mutant `EachTermWatchesAMoveAnew`.

## Cost

None.
