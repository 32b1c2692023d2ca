# A slot with a lifetime never moved if its copy took over 5 s

Status: fixed.

## How it showed

On real processes: 25 MB under one tag, four keys with lifetimes, and `skein move --rate 1MB`. Every 33 s the slot was sealed, the move was cancelled, and the copy began again. The command neither ended
nor said anything in 150 s. At the default rate a slot of 160 MB would do the same.

## Cause

Deadlines are shifted with a margin for drift, which covers 5 s. If the copy has taken longer, the attempt began again with a wider margin. But its `Begin` always met the leftovers of the first copy
at the target, so the order failed as busy. The next order began with the narrow margin. No test had a copy that was so slow.

## Fix

The attempt just fails, and the mover keeps its margin for the next order from the same slot.

## Test

`a_slot_with_a_lifetime_moves_however_long_it_takes_to_copy` in `testing/sim/tests/sim/moves.rs`. Without the fix, three orders fail as busy in 30 s. The mutant is `SlowCopyForgetsItsMargin`.

## Cost

Such a slot is still copied twice, and twice more if the source's leader changes. An estimate of its size could spare the first copy.
