# A folder from before a restore supplied the patch for a damaged table

Status: fixed.

## How it showed

Found by reading, and then staged: a table that was damaged on both sound replicas was repaired from the abandoned folder, which had never had its keys.

## Cause

Patches and snapshots were exchanged between any two stores of one origin, and a restore keeps the origin.

## Fix

Every transfer begins with both ends naming their last committed block, and fails if either contradicts the other's. That covers patches, snapshots, the replacement of a damaged store, and the evidence for
discarding an obsolete one. A node that reports two histories takes part in no transfer, since a peer that lags behind the fork agrees with both.

## Test

`crates/cli/tests/cluster/histories.rs`: `an_abandoned_folder_waits_and_repairs_no_table`.

## Cost

One more round trip at the start of each transfer.

## Attempts that failed

None.

## Review

A folder that hears no sound peer does not know that it is abandoned, and [its snapshot was installed](lagging-replica-installs-abandoned-snapshot.md) by a replica that lagged. That is fixed.
By reading, a patch from it is harmless to such a replica, which asks only for data from before the fork. Its snapshot could also [replace that replica's damaged store](abandoned-snapshot-replaces-a-damaged-store.md).
