# A folder from before a restore made both of its sound peers exit

Status: fixed.

## How it showed

After a backup, `s0a` and `s0b` each started once with a wall clock that was ten minutes fast. The cluster went back to the backup and served. Then `s0c` started on its folder from before the restore.
Both peers exited with "another process has started as…". Once restarted, they waited until that folder was emptied and an operator had confirmed their disks. No commit was lost.

## Cause

An [epoch](../epochs.md) follows the wall clock, so the folder knew of higher ones than those of the running processes. `Group::meet` believed the epochs in every message, before any comparison of histories.
One such epoch was enough: the other peer learned it, and shut the first out.

## Fix

- A recovery's question now carries the asker's committed history, as its answer already did. If that contradicts the receiver's, the receiver takes no epoch from the message. It still answers or reads it, so the folder's node reports two histories as before.
- A replica that has not recovered sends `Superseded` only in reply to a question or an answer, whose history it has just compared. Its own questions tell everybody else.
- Nor does it reply to a fetch that was meant for a former process, since the reply would carry its epochs and no history.

**Why fencing still holds.** The [argument](../epochs.md#why-it-is-safe) needs epochs to pass only along with answers that count, and between replicas that have recovered. A committed log only grows, so a contradiction that the
answering replica finds is found by the asker too. The asker discards that answer, or counts the disk as lost if it has another origin. Either way it counts for no more than silence. And safety never rested on `Superseded`.
Where no two committed logs contradict each other, every message is accepted or refused as before.

## Test

`testing/sim/tests/sim/histories.rs`: `an_abandoned_folder_stops_no_process`. It catches the mutants `OtherHistorysEpochsCount` and `SupersededBeforeAnyComparison`, one for each of the first two rules.
`nor_does_it_stop_one_through_a_peer_that_is_copying` catches `FetchForAFormerProcessIsServed`, for the third.
The other tests of that file used to lower the abandoned folder's epochs directly, and no longer do.
Also passed: 100,000 fresh seeds, 1,000 with the real storage, and 2,000 more of `forks.rs`.

## Cost

A question grows by about 15 bytes for each leader that the shard has had, and `PeerState::contradicts_asker` is gone. That changes the peer protocol.
A former process that reaches only recovering peers stops at their next question, or when they have recovered, rather than at once.
A copy whose source restarts may need one more fetch.

## Attempts that failed

None was built. Never stopping on the word of a peer that has not recovered was turned down. That peer may be right, and may need the stale process's answer, so it would wait for ever.

A replica that finds no contradiction [still believes the folder](abandoned-folder-stops-a-lagging-node.md).

## Review

No way was found to have two processes of a replica counted. An answer carries the very history that its sender compared, and the asker's committed log cannot shrink within one nonce: trimming keeps the history,
a snapshot must hold the commits, a new origin or epoch starts the recovery over, and a confirmation changes only trust. An answer of another origin counts as a lost disk, which weighs as much as silence.

A temporary assertion checked that the sender of every counted answer has the asker's epoch. It held in all of the simulator's tests, and in 13,800 schedules of `forks.rs` with a twin added, on an empty disk, a copy or an abandoned folder.
With `ContradictingAnswerCounts` planted it fired in half of them. No schedule changed the history. Seven ended in [a known wait](abandoned-folder-outdates-a-lagging-disk.md), and do so without this fix too.

One gap was found, and closed by the third rule. `s0b` was copying from `s0c` when that started on the folder. The reply to its next fetch brought the folder's epoch of `s0a`, which then exited, although nobody lagged behind the fork.

The changed tests in `histories.rs` are stricter: they no longer edit the folder's epochs, restart stopped processes or confirm disks.
The expected failure that left that file became a script for [the replacements](abandoned-folder-spreads-its-replacements.md), which showed its bug in ten runs of ten on a busy machine, with a debug build.

Another model review covered the rule for fetches. It only drops a message, which the protocol must bear anyway.
