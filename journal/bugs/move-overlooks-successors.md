# A running move said that a shard had no leader once a successor led it

Status: fixed.

## How it showed

A model review replaced the servers of a shard while `skein move` took slots from it. The command failed with "shard 1 has no leader", though the shard served. `remove-shard` and `rebalance` share that code. No data was at risk.

## Cause

Each poll began from the config that the command had started with, and learned of shards but not of successors.

## Fix

These commands keep one config up to date. While the cluster is not healthy, a poll also fetches the config of one serving leader, and of one node of each shard that seems not to serve.
Other commands poll as before: `replace` and `heal` compare their own config with that of the nodes.

## Test

`crates/cli/tests/cluster/growing.rs`: `a_move_follows_the_successors_of_its_source`, and the two after it.
