# A replica stayed stuck on a disk full of deleted data

Status: fixed.

## How it showed

One replica had less room than its peers, and used up its reserve. After `FLUSHALL` it stayed stuck, also after a restart, so the next failure of a peer stopped the shard.

## Cause

Its log waited for room, so it never got the deletes. Only a snapshot that did not fit led to [discarding](../discarding.md), and a replica that cannot save asks for none.

## Fix

Every 5 s without room, the log's writer looks whether a majority of the shard, without this replica, has checkpoints beyond the end of the waiting save, under the origin that the disk has.
If so, and if those stores are smaller than its own, it discards its store as before. With stores of the same size it would gain nothing, and lose the chance to go on from its log.
A snapshot that was copied but found no room to be installed now counts as a failed copy too.

## Test

`a_replica_whose_disk_is_full_of_deleted_keys_catches_up` and `a_replica_without_room_to_install_a_snapshot_discards_its_store`, in `crates/cli/tests/cluster/full_disks.rs`.

The simulator now also lets a replica discard whose disk has been filled and whose save was unfinished.

## Cost

Such a replica restarts and copies a snapshot, even if room would have come a moment later.

## Attempts that failed

None.

## Review

Read for a discard of the only copy: by a leader, with a waiting save that cuts the log, by a learner, and beside another history. None was found.
The simulator's new exception was too wide, for it held at any crash in a save on a disk that had once been full. It now holds only if the disk was full during that save.

`a_replica_that_has_no_room_to_apply_does_not_keep_the_lead` failed now and then, because the log stalled before the store did. It assumed that the log's segments had room left,
which depends on where the last write ended. That replica's log now lies on another file system. The test's writes, waits and assertions are the same, and its twin covers a log that stalls.

The failure was then staged by itself, with the log on the full disk: in one of four runs the log ran out of room. Nothing was discarded. A store that cannot save lets no log be trimmed,
and a replica that restarts beside a stalled log [waits for it or for an operator](../counting-every-replica.md). So the test was wrong, and a model review found its replacement as strict.

A second reading found that narrower exception to be a subset of the former. The marker for a discarding [could delete other files](old-marker-discards-moved-in-files.md), which is fixed.
