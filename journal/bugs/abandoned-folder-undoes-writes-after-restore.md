# One folder from before a restore undid every write since

Status: fixed.

## How it showed

The cluster went back to a cold copy, and served. After a later power cut one node started on its folder from before the restore. Both peers copied its log or its snapshot,
and every write since the restore was gone from all disks.

## Cause

A restore keeps the origin, so only the wall clock ordered the ballots of the two histories. The abandoned log counted as the most recent. A restarted replica did not know which of
its blocks were committed, and nothing compared what lay before the start of a log.

## Fix

See [two histories](../two-histories.md). Every save records the commit index, and every log and checkpoint lists the first block of each ballot. A recovering replica sets aside an answer
that contradicts its committed log, and waits. The log that it goes on from must hold what any answer knows to be committed, so a replica that lags takes no side.
A snapshot is installed only if it holds the receiver's last committed block.

## Test

`testing/sim/tests/sim/histories.rs`: `an_abandoned_folder_does_not_undo_what_was_written_after_a_restore`, `a_replica_that_lags_does_not_side_with_an_abandoned_folder`,
`nor_does_an_abandoned_folder_that_has_committed_nothing_of_its_own` and `a_snapshot_must_have_the_committed_blocks_of_its_receiver_and_of_the_log_that_follows`.
`crates/storage/tests/foreign.rs`: `a_store_is_caught_that_contradicts_a_committed_block_of_its_log`.

## Cost

A few bytes in each frame of the log. About 15 bytes in each checkpoint for every leader that the shard has ever had. While a node runs on an abandoned folder, a peer that restarts waits too,
unless a majority serves without the two.

## Attempts that failed

At first a replica that lagged behind the fork believed what the abandoned folder remembered of its disk. It called itself rolled back, and advised `unsafe-recover`. Now its peers tell it of the fork.

## Review

Three holes were found, and fixed: [a copied log](copied-log-forgets-its-commits.md), [a snapshot](lagging-replica-installs-abandoned-snapshot.md) and [the shard's time](abandoned-folder-sets-the-time.md).
After that, 6,000 random schedules with three and five replicas changed no sound replica's history, and made none give up its data. `testing/sim/tests/sim/forks.rs` plays the first 100.
Two waits remain: [replaced servers](abandoned-folder-spreads-its-replacements.md) and [a disk that lags](abandoned-folder-outdates-a-lagging-disk.md).
