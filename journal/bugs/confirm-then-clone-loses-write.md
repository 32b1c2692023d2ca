# A true confirmation still counted after a clone had run

Status: fixed.

## How it showed

In the simulator, with three replicas at the default tolerance.

1. `a` restarts, and is cut off from its peers. An operator truly states that its disk is no copy, and that no copy has run. It cannot recover yet.
2. Later `a` is started elsewhere from a copy of its disk. The clone recovers, and commits a write with `c`. `b` is cut off before it has seen the clone ack anything.
3. The first process reaches `b` alone. It takes an epoch above the clone's, and still counts as confirmed. The two serve without the write.

Only one disk was old, and the statement was true when it was made.

## Cause

The statement was kept for as long as the process ran. That suited its first half, which is about one start. But "no copy has run" can become false later.

## Fix

The statement counts only while the process would hear of a clone ([`confirmation.rs`](../../crates/protocol/src/group/confirmation.rs)).

- It lapses when the process hears of a higher epoch of its own replica.
- After five seconds it counts only if a majority had answered the process by then, not counting peers that have restarted since. A clone needs one of those, and so must take a higher epoch, whatever its clock says.

The five seconds let the command reach nodes that have just started. The statement must stay true for that long.

## Test

`a_confirmation_does_not_cover_a_clone_that_runs_later` and the two tests after it, in `testing/sim/tests/sim/duplicate_nodes.rs`. Each loses the write without the fix, and each of the three conditions has a mutant.

The simulator's operator now asks a replica whether its statement still counts, and no longer keeps a flag of its own.

## Cost

An operator who confirms a node before it has heard its peers must confirm it again. No format changed.

## Attempts that failed

None was built. The first condition alone is not enough: if the first process's wall clock was ahead and no peer remembers its epoch, the clone takes a lower one.
