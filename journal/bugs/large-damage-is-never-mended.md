# A damaged range of over 64 MiB was never mended unless somebody read it

Status: fixed.

## How it showed

A follower lost most of one table, in keys that nobody used. Both peers were sound, but it was neither repaired nor replaced. So it collected no garbage, and could give no snapshot.

## Cause

Peers refuse so large a patch, and the store was replaced only once a read had waited for the range.

## Fix

The store is also replaced if a peer has been unable to help for 10 s with no read waiting. That time doubles after each failed copy, up to about 20 minutes, since a copy may fill the disk. The node still restarts only if its peers
would let it recover, and is never rebuilt for a range that nobody waits for.

Such a replica goes on applying, so its checkpoints can pass the snapshot during the copy, which makes that useless. It then keeps the copied tables and asks the same peer again, which sends only the new ones.

## Test

- `crates/cli/tests/cluster/repair.rs`: `a_store_with_a_range_too_large_for_a_patch_is_replaced_although_nobody_reads_it`.
- `crates/storage/src/store/tests/repair.rs`: `the_tables_of_a_snapshot_that_came_too_late_are_not_copied_again`. No test makes a running node go through that.

## Cost

A copy of the whole store, and a restart, which is an election if the node leads. Under load it takes as many attempts as it needs to find the peer's checkpoint ahead of its own.

## Attempts that failed

None. Sending the range in parts was not tried: a patch is held in memory until its table is rewritten.

## Review

A model review found no fault. The store is given up only for a snapshot that has been read back whole, and the log stays. The first case held on real processes with each of the three replicas as the damaged one.
The review took it that an idle peer's snapshot does not stay too old, since that peer checkpoints within a minute. [That was wrong](idle-peers-snapshot-is-too-old.md).

`a_running_replica_that_no_snapshot_fits_is_rebuilt_only_once_a_read_waits` in `testing/sim/tests/sim/damage.rs` now takes a running node through snapshots that come too late. It is not rebuilt until a read waits.
