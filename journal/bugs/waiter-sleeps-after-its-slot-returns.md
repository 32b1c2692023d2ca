# A blocked client slept on after its slot had been away

Status: fixed. Found by a model testing resizing.

## How it showed

While the node of a blocked client was cut off for 0.4 s, its slot moved away, got an element and moved back. `BLPOP` timed out 24 s later, with the element still there.

## Cause

The leader looks at an awaited key after each write, and loaded rows are no writes. The node renewed an unchanged wait, which causes no look either.

## Fix

The leader looks at the awaited keys of every slot that arrives, by a move, an adoption or a restore.

## Test

`blocking::a_waiter_is_woken_although_its_slot_has_been_away_unseen` in the simulator, with the mutant `ArrivalWakesNobody`.

## Cost

One pass over the awaited keys for each piece that arrives.

## Attempts that failed

A test that paused the node let the mutant live. It takes a cut.
