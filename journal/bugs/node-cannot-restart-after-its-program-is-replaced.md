# A node could not restart by itself once its program had been replaced

Status: fixed.

## How it showed

A new program had been put in place, as the first step of an upgrade. A node then replaced its damaged store, and exited with "cannot restart". Without a supervisor it stayed down.
The same held for a rebuild and for discarding a store.

## Cause

The node asked for its program's path only when it restarted. Linux adds ` (deleted)` to that once the file has been replaced.

## Fix

It asks when it starts.

## Test

`crates/cli/tests/cluster/repair.rs`: `a_store_with_a_range_too_large_for_a_patch_is_replaced_although_nobody_reads_it` now replaces the program before the damage. Its workload, waits and assertions are the same.

## Cost

Such a node goes on with the new program, as it does under systemd.

## Attempts that failed

None.

## Review

The test fails without the fix. It is as strict as before: the cluster, the damage, the waits and the assertions are the same, and a program that stays in place takes the same path.
The path has its symbolic links resolved. So after an upgrade that only changes a link, the node restarts with the old program, and exits if that has been deleted. The manual's steps replace the file.
