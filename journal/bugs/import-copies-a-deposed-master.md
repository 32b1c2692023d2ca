# An import from a Redis Cluster copied a master that had been failed over

Status: fixed. Found by a model testing imports. 0.2.0 has it too.

## How it showed

The master in the URL was cut off from its peers' bus, and its replica took over and acknowledged writes. The import reached every node, and succeeded with the old master's data.

## Cause

It took the list of masters from that node, and asked each only about itself.

## Fix

Every master must name the same owners of the slots, and have none flagged `fail`, before and after the reading. Masters set that flag before they vote for a replica, so they need not have heard of the winner.
`CLUSTER INFO` is not used, so the import's user needs no more rights.

## Test

`a_master_that_its_peers_have_given_up_is_not_copied` in the cluster tests, and `a_master_is_doubted_from_the_moment_that_its_replica_can_be_elected` in `skein-import`.

## Cost

An import is refused while the news of a failover spreads.
