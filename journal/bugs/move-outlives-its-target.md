# A move went on after its target had been removed

Status: fixed. Found by the simulator, and not shown on real processes.

## How it showed

In `--resize` 77129575, 77137085 and 77175096 a source resent rows to a removed shard for 28 s, and refused other moves meanwhile.

## Cause

The target had cancelled its side and left. A source learns of a cancellation only from the answer to a load, and nobody was there to give one.

## Fix

A move ends as cancelled once its target is no longer active.

## Test

`resizing::a_move_ends_once_its_target_has_been_removed` in the simulator, with the mutant `MoveOutlivesItsTarget`.

## Cost

None.
