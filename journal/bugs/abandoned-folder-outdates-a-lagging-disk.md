# A replica that lags behind a restore believes an abandoned folder that its disk is out of date

Status: fixed, unless the folder has no commit of its own.

## How it showed

In about one of 140 random schedules with abandoned folders, and on real processes. The replica had no block of the restored shard, and heard the abandoned folder before any sound peer.
With that folder emptied, the shard said that most of its disks were lost. No commit was lost.

## Cause

The replica took what a peer remembered of its disk at once, and for good. If that was an acked index, it counted as rolled back until it restarted. If it was filled again in the abandoned history, it saved that its disk was incomplete.

## Fix

In part. The replica still believes the peer at once. But every answer now carries its sender's committed history, and the replica keeps that of each such *witness*.
If an answer contradicts a witness that had not recovered, the disk is saved as complete again, though this process still counts it as lost. Once another process answers in the witness's place, the finding goes.
A fence or an unsafe recovery makes a loss final.

Nothing changes unless two committed logs are seen to disagree. And a replica that takes a finding back has done nothing with it but wait and make others wait. It is as it would be had those answers been lost, which the rules must bear anyway.

The host keeps the witnesses in `witnesses.note`, so that a restart does not make the loss final. The note counts only while the disk has the same origin, fill and last block. If it is lost, the disk stays lost.

**What is left:** the folder has no commit of its own, and so contradicts nothing. That looks exactly like a true witness.
Its disk then stays incomplete. If the shard has no other to spare, it needs `skein unsafe-recover`. With every replica up that loses no commit, for the replica has kept its log, and
the most recent one wins. [The former manual](../backups.md#a-folder-from-before-a-restore) says so.

## Test

In `testing/sim/tests/sim/histories.rs`, `it_also_ends_if_the_replica_restarts_before_it_hears_a_sound_peer` covers the note, as `a_disk_that_only_an_abandoned_folder_has_outdated_…` does on real processes. `FindingFitsAnyDisk` is its mutant.
`what_an_abandoned_folder_has_said_of_a_disk_ends_with_it` shows the fixed part, and `a_witness_that_nobody_contradicts_is_believed_after_it_has_lost_its_disk` guards its limit. Those two catch three mutants.
`testing/sim/tests/sim/forks.rs` no longer excuses any wait. Of 3,000 schedules one still ended in this one (seed 640).
`an_unsafe_recovery_loses_nothing_if_only_an_abandoned_folder_has_outdated_a_disk`, in `crates/cli/tests/cluster/histories.rs`, takes the way out on real processes.

## Cost

An answer to a recovering replica grows by about 15 bytes for each leader that the shard has had.

## Attempts that failed

Saving the loss only with the fence, or on the word of a recovered peer, ended the wait in all 3,000 schedules. But a restart then forgets a true finding too, also where there is no fork, and with it a reason to refuse a false `confirm-not-restored`.
The simulator's operator, who confirms only beside a disk that is saved as lost, waited for ever in one seed of 90. It was undone.
The witness's history does not fit beside the loss, for the hard state has a fixed size. One position would fit, but decides nothing against a shorter log with lower ballots.
A mark that the restored shard saves would not help, since [it cannot reach](abandoned-folder-stops-a-lagging-node.md#attempts-that-failed) a replica that has been down since the backup.

## Review

No way was found in which taking a finding back loses a commit. Safety rests on what the peers have saved in `filled`, which is never taken back. A disk that counts as lost makes every census and every check of a command
stricter, and the one thing that it permits, discarding the store on one peer's word, waits for the fence. A true witness can be dismissed, but only once its process is gone, and its disk says the same again.
20,000 random schedules with empty disks, earlier disks that come back, abandoned folders and confirmations changed no history. About 500 findings were taken back in them.

The manual's way out was read too. An unsafe recovery keeps every folder of the shard's origin, so its condition now also says that no node may be on an abandoned one.
