# A replica that lagged behind a restore installed the snapshot of an abandoned folder

Status: fixed.

## How it showed

In a directed test. A follower had been cut off since the restore, and needed a snapshot. The copy from its leader failed, so it asked the next peer, which had started on a folder from before
the restore and could not reach the leader. The follower installed that store, and answered no more reads.

## Cause

The snapshot was compared only with the follower's own commits, and with the position where the leader's log begins. A snapshot that ends before that position contradicts neither.

## Fix

`TooFarBehind` carries the sender's committed history. A snapshot is installed only if one of the two is a prefix of the other.

## Test

`testing/sim/tests/sim/histories.rs`: `a_replica_that_lags_takes_no_snapshot_from_an_abandoned_folder`. The test of `is_wanted` beside it passes histories where it passed positions.

## Cost

The wire format changes. That message grows by about 15 bytes for every leader that the shard has had.

## Attempts that failed

None. Demanding that the snapshot reach the start of the leader's log was rejected: the fork may come after that.

## Review

Read for a goal that ends before the fork. A leader's cannot once a client has been answered. 3,000 random schedules with abandoned folders and failing snapshots changed no history.
