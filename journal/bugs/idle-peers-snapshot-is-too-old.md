# In an idle shard, a damaged store can wait long for its replacement

Status: open. A cluster test failed once, on a machine with three times as much work as cores.

## How it showed

A follower had a damaged range that was too large for a patch, and that nobody read. For a minute it copied the leader's snapshot every 12 s, and used none. The shard served throughout.

## Cause

Not confirmed. By the logs, the leader kept sending the same checkpoint. A replica cannot use one that is older than its own, an idle leader seldom makes another, and the replica keeps to that peer.

## Fix

None. A checkpoint after each sent snapshot was tried and undone: its test passed without it, and `a_running_replica_that_no_snapshot_fits_is_rebuilt_only_once_a_read_waits` failed with it.

## Test

None shows it reliably. It showed in `repair::a_store_with_a_range_too_large_for_a_patch_is_replaced_although_nobody_reads_it`.
