# An added shard opens a deployment that awaits its restore

Status: fixed.

## How it shows

A model testing restores ran `init --for-restore`, `add-shard` and `rebalance`. The new shard served as an empty database, so a resent token ran again. The restore then found data, declined, and so opened the other shards too.

## Cause

Only founding shards await a restore. The verdict on a move or a new roster looked at the stored stage, which is still `Never` then.

## Fix

A leader that awaits a restore refuses to start a move or a change of the roster. A verdict must not depend on a setting, so this happens before anything is ordered, and needs no new level. The tools take the error as final. It costs clients nothing.

A declined restore still opens the cluster. But one that has awaited it from its founding can no longer have data.

The test is `a_cluster_that_awaits_its_restore_is_neither_resized_nor_copied`.
