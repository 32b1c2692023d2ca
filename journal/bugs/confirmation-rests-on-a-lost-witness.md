# A confirmation rested on a peer that no longer knew of the process

Status: fixed.

## How it showed

In the simulator, after a reading of [the rule that a majority must have saved a confirmed process's epoch](confirm-then-clone-loses-write.md). There are three replicas at the default tolerance.

1. `a` restarts with a wall clock that is ahead, and reaches only `b`. `b` has started before its volume was mounted, and saves `a`'s epoch in the empty folder.
2. An operator makes a true statement, and `a` takes it. It cannot recover yet, and is then cut off.
3. `b` gets its volume back. It had not begun to fill the folder, so the volume counts.
4. A clone of `a` recovers with a lower epoch, and commits a write with `c`.
5. The first process reaches `b` alone. It never hears of a higher epoch, so it is still confirmed, and the two serve without the write.

The same happened if `b` had saved the epoch on a copy of its disk, and was stopped for the statement. And among five, if `b` saved it and was rebuilt before `c` saved it.

## Cause

A process counted every peer that had ever said that it had saved the epoch. But only what a majority of sound disks holds *at one instant* is never forgotten.

## Fix

A witness must answer from one process both before and after the statement, and the census must count its disk ([`confirmation.rs`](../../crates/protocol/src/group/confirmation.rs)).
So the first request only makes the node ask its peers again, and it takes a later one. The command already repeats its request. A process that has finished the rounds of a recovery needs no more witnesses.

## Test

In `testing/sim/tests/sim/duplicate_nodes.rs`, each of these loses the write without the fix:

- `nor_one_that_recovers_from_a_volume_which_was_mounted_late`, with the mutant `EmptyFolderIsAWitness`;
- `nor_one_that_recovers_from_a_disk_whose_copy_had_saved_the_epoch`, with `EarlierAnswerIsAWitness`;
- `nor_one_that_recovers_from_a_peer_which_was_rebuilt_before_the_statement`.

It was not played on real processes.

Some older tests cut the links before the statement, which is now not taken, so they missed their mutants. They now also make it one round trip before the cut.
`a_former_process_cannot_complete_a_recovery` missed its mutant for a like reason, and now runs at tolerance 0 too.

## Cost

The command takes 100 ms longer. A node cannot be confirmed while it reaches no majority of intact disks, even if it has before. So an empty disk waits if it reaches both its peers, one of them has restarted, and the link between those is broken.
No format changes.

## Attempts that failed

None was built. Dropping a witness when its epoch rises is not enough: its next process may take a lower one, on another disk.

## Review

A model review could not break it. The invariant is that no other process of a confirmed replica can recover without meeting its epoch.

- **Losses, by reading.** It tried witnesses that are outdated volumes, twins or former processes, that are rolled back or rebuilt afterwards, or that an unsafe recovery leaves out. In each, a disk that the clone needs still has the epoch.
- **Waits, in the simulator.** 718 random shards of three and five asked for a confirmation after restarts, late volumes, cuts and wrong clocks, and had a majority of complete disks. One statement was enough for each. The search was not kept.
- **On real processes.** The command ended the wait with one of three down or empty, after a late volume, and with two of five down, empty or paused. It refused where most disks were lost, and for an empty sole replica.

A node keeps the first answer of a peer that has since died, so it may go on asking for a confirmation when no majority is left. The command then refuses, as it did before, and says why.
