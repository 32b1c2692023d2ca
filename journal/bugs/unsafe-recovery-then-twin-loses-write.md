# A process that had not finished an unsafe recovery lost a later write

Status: fixed.

## How it showed

In the simulator, in a search for the cause of [the outdated confirmation](confirm-then-clone-loses-write.md) elsewhere.

1. `b` and `c` go through an unsafe recovery without `a`. `b` recovers, and `c` is cut off from it while it copies the log.
2. `a` starts empty, and recovers after a true confirmation.
3. `c` is started a second time, on an empty folder. That process recovers, and commits a write with `a`.
4. The first process reaches `b` alone. It still goes on without `a`, so it recovers, and the two serve without the write.

The operator had accepted the loss of earlier commits, and not of this one.

## Cause

A process left out the named replicas until it knew a leader, however long that took.

## Fix

It also stops doing so when it hears of a higher epoch of its own replica. The others needed its answers for their recoveries, and so have saved its epoch. A twin therefore takes a higher one, whatever its clock says.

If they recovered without it, a twin can take a lower one. But that twin has to fill an empty disk, so the exception also ends when a peer knows of a fill that is not this process's.

## Test

`an_unsafe_recovery_does_not_cover_a_twin_that_runs_later` in `testing/sim/tests/sim/duplicate_nodes.rs`. It loses the write without the fix.

## Cost

The command must be repeated if it reaches a node whose wall clock was set back, before that has heard its peers. No format changed.

## Attempts that failed

None.

## Review

The first fix had only the rule about epochs. A process whose clock was ahead, and that no peer had heard, still lost a write: its peers recovered after a confirmation, a twin committed with one of them, and that one's disk was rolled back.
`nor_a_twin_whose_epoch_is_lower` shows that, and the rule about fills mends it.

By reading, no other command has this mistake. A promotion, a retirement and an initialization excuse no process from the census, and the tolerance is read only at a start.
