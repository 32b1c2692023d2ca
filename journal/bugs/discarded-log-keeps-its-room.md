# A replica that had discarded its store could keep its disk full of an empty log

Status: fixed.

## How it showed

`a_replica_whose_disk_is_full_of_its_log_catches_up` failed in two runs of 20. The replica had discarded its store. Two minutes and over 30 attempts later its disk was still too full for a snapshot of 12 MiB.

## Cause

Discarding made the log's segments spares. Those were removed only after a save, and only once the node had noticed that its disk was full. But such a replica does not probe its disk, and may save nothing until it has the snapshot.

## Fix

Discarding removes all spares but one.

## Test

`crates/storage/tests/data_dir.rs`: `discarding_gives_back_the_room_of_the_log_too`. The cluster test then passed 26 runs of 26, which alone proves little.

## Cost

The log has to make its segments again.

## Attempts that failed

None.

## Review

Read, and no fault was found. The hard state is durable in the current segment before any other is removed, and that segment is never a spare. The list is saved before the files go, so a crash leaves only
orphans with older frames. The markers go last, so the next start discards again.
