# `skein replace` shut out the last copy of a write if its server ran without its volume

Status: fixed.

## How it showed

A write is on s0a and s0b, and both start before their volumes are mounted. The shard rightly waits. `skein replace s0a` went ahead without `--force`,
and s0a could never rejoin with its volume.

## Cause

`check_peers` skipped the census if the old server answered with an incomplete disk, as if that could hold nothing. The same status is given by a node
whose data is in quarantine, and by a volume that was mounted late.

## Fix

The exception is deleted.

## Test

`crates/cli/tests/cluster/rollbacks.rs`: `nor_is_one_that_runs_without_its_volume_beside_another_such`.

## Cost

Replacing a server whose disk really is gone takes `--force` while too few of its peers have caught up.

## Attempts that failed

None.

## Review

The test fails with the exception put back. Every way to a successor in the old server's place was read: with `--now`, after the old server has died during the copy, and for a sole replica, which is refused.
Each applies the census or needs `--force`. In a real deployment the check is made when the folder is edited, and not again when the successor starts.
