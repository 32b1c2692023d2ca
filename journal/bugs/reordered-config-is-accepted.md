# A node accepted a config in which other shards had changed places

Status: fixed.

## How it showed

With two other shards swapped in its config, a node started, and refused their keys as unreachable. No data was harmed, because those shards turned it away.

## Cause

The data folder noted only the node's own position and the cluster's shape.

## Fix

It also notes every node's id, in order, and the node refuses a config in which one of those is at another position. Ids that are no longer listed do not
count, so a config from after `skein replace` is accepted, and is noted in turn. Addresses may still change.

## Test

`a_node_refuses_a_config_in_which_other_shards_have_changed_places`, in the cluster tests' `folders.rs`. Without the fix, the node keeps running.

## Cost

One more small file in a data folder, `order.note`.

## Attempts that failed

None.

## Review

A further reading of the change found no way around it, and the first case held again.
