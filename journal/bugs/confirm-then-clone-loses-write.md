# A true confirmation still counted after a clone had run

Status: fixed.

## How it showed

In the simulator, and later on real processes, with three replicas at the default tolerance.

1. `a` restarts, and is cut off from its peers. An operator truly states that its disk is no copy, and that no copy has run. It cannot recover yet.
2. Later `a` is started elsewhere from a copy of its disk. The clone recovers, and commits a write with `c`. `b` is cut off before it has seen the clone ack anything.
3. The first process reaches `b` alone. It takes an epoch above the clone's, and still counts as confirmed. The two serve without the write.

Only one disk was old, and the statement was true when it was made.

## Cause

The statement was kept for as long as the process ran. That suited its first half, which is about one start. But "no copy has run" can become false later.

## Fix

A process takes the statement only if it would hear of a clone ([`confirmation.rs`](../../crates/protocol/src/group/confirmation.rs)).

- A majority must have *saved* its epoch. A clone needs one of those, and so must take a higher epoch, whatever its clock says. An answer to a recovery now carries the saved epochs.
- The statement lapses when the process hears of a higher epoch of its own replica.

A peer saves an epoch when it next probes its disk, within a second. A full disk is now probed for that too. So the command asks a node again for five seconds, and names those that have not taken the statement.

## Test

`a_confirmation_does_not_cover_a_clone_that_runs_later` and the five tests after it, in `testing/sim/tests/sim/duplicate_nodes.rs`. Each condition has a mutant.

The simulator's operator asks again as the command does. It asks a replica whether its statement still counts, and keeps no flag of its own.

## Cost

A node that has heard no majority cannot be confirmed, and one that has just started takes up to a second longer. Answers carry saved epochs from peer protocol 15 on.

## Attempts that failed

The second condition alone is not enough: if the first process's wall clock was ahead and no peer remembers its epoch, the clone takes a lower one. The review broke the first fix that was built.

## Review

On real processes the three steps lost the write before the fix. With it the shard waits, and serves the write once `c` is back.

The first fix took any statement for five seconds, and after that if a majority had answered and none of those was known to have restarted. With a wall clock that had been ahead, it still lost the write in two ways:

- The peer that had answered restarted before it saved the epoch. Its own clock had been ahead too, so nobody noticed the restart.
- The clone ran within the five seconds by the first process's clock, as it can when a machine is frozen. That made a promise rest on a clock.

The command also said "confirmed" of a node whose statement was about to lapse. The present fix uses no clock.

A request that reaches a paused node after the command has gone is dropped (20 of 20 on real processes), and so is one that waits a second for the event loop.

The simulator is as strict as before: only its operator asks `is_confirmed`, to decide whether to repeat a true statement, and no checker of commits does.
`a_fill_outdates_a_volume_that_has_recovered_during_its_first_round` had confirmed a node that nobody had heard, so that a bare majority would do. It now runs at tolerance 0, and catches the same mutant.
So does `a_clock_is_acked_and_then_lost_with_its_disk`, which needs its replicas to recover at once.

A review of the present fix, by reading, found no case of the manual in which the statement can no longer be taken. It helps only if a majority answers, and those must be able to save a fence anyway.
So a peer that hangs was of no use before either. An empty or a full disk saves an epoch like any other, and a sole replica is its own majority. Of five, a node that hears only one peer cannot be confirmed, but could not recover either.

Nothing else read the epochs in an answer. Former processes are shut out by those in a message's header, which are still all that the sender knows.
But a peer of protocol 14 would pass off an unsaved epoch as saved, and so undo the fix in a mixed cluster. Protocol 15 turns such a peer away.

A later reading broke the first condition: [a peer that had saved the epoch might no longer have it](confirmation-rests-on-a-lost-witness.md).
