# Two disks that were old in turn let a replica of five repeat a fence

Status: fixed.

## How it showed

In the simulator, in a review of [the rule that excuses a disk from earlier fills](unfinished-fill-outdates-a-sound-disk.md). There are five replicas at tolerance 1, and the ballots are ahead of the wall clock.

1. `b` recovers on its volume, after a confirmation. Only `c` and `d` save its fence.
2. `b` starts on an empty folder. `a` and `e` answer its first round, and so does `c`, from an old disk.
3. `c` recovers, unheard by `b`. Then `d` starts on an old disk, and answers too. `b` picks the same fence as before.
4. `b` fills the folder, and commits a write with `c` and `d`.
5. `b` gets its volume back. The record of the fill is not above the volume's last fence, so after a true confirmation `a`, `b` and `e` serve without the write.

Only one disk was old at a time, and only one was lost.

## Cause

The tolerance limits the disks that are old at one time, but the first round kept its answers for as long as it lasted. [The proof](../rollback-tolerance.md#why-it-is-safe) knew that the fence could then be
too low, and showed that old ballots die all the same. But the fence is also the incarnation in transaction ids, and the number that orders a replica's disks. Both must rise.

## Fix

A replica of five asks the same processes once more, and picks its fence from those answers. They all ran when that round began, so a disk that is old when it answers was old then.
Three replicas need no such round: the fence can only be too low if the replica's own disk is old or lost, and then it relies on no peer that may be old.

## Test

`a_fill_outdates_it_also_if_its_first_answers_came_from_two_old_disks_in_turn`, in `testing/sim/tests/sim/outdated_disks.rs`. Without the fix it finds that the incarnation has not risen.

## Cost

One more round trip, without a save, at every start of one of five replicas. No format changed.

## Attempts that failed

None was built. Taking back the rule under review also passes the test. But the incarnation would still repeat, and by the same argument so could the fence of an earlier fill.

## Review

A model review broke the first form of this fix, which asked again only if the census relied on the tolerance: [a node that ran twice](twin-recovers-during-the-first-round.md) still took a lower fence, and lost a write.
The round is now always repeated, and the rule that turned a low fence into a loss is taken back. So the test also compares the incarnations.

Old copies within the tolerance, clones, successors, unsafe recovery, early confirmations, three replicas and clocks that are set back were only read. That found no other low fence, and no recovery that never ends:
the repeated round times out and starts over like the later ones.
