# A node that has not heard of a removal omits that shard's keys on its cluster port

Status: fixed.

## How it shows

On 3 × 3 with 900 keys:

1. Connect to the cluster port of s0c. Run `skein fault cut s0c`, and half a second later `pause`.
2. Run `skein add-shard`, and `skein remove-shard 1`. Shard 0 inherits the share of shard 1.
3. Send `DBSIZE`, `KEYS *` or `SCAN 0 COUNT 2000`, and then `resume` and `heal` the node.

Each finds 307 keys, with no error. Asked again 2 s later, each finds 605. No other cluster port shows the 298 meanwhile. That happened in both of two runs.
On the ordinary port, `SCAN` found all 900, and the other two were refused.

## Cause

A share comes from the node's own roster, which no leader confirms. So a client misses keys if its map is from after the removal, and the node that it asks has not heard of that.
By the same reasoning, an old map can count them twice, if the leaving shard's node is the one that lags. That was not staged.

The window is short. A leader takes part in the change, and a node without a leader closes its cluster port after a second. One that was only cut off gave no wrong answer.

## Fix

Each leg's answer says how many shards its leader knows to be closed. A walk whose share came from a roster with fewer is refused.

The leader also counts a change that is still open. No node can know of one before every shard has proposed it.

## Test

`an_heir_shows_each_key_of_its_shares_once_or_refuses` in `crates/cli/tests/cluster/growing.rs`.
The mutant `WalkIgnoresOpenResize` covers the open change.
