# A node looks for the leader of a shard that it has never needed

Status: open. Found by the simulator, and not shown on real processes. No request is delayed or answered wrongly.

## How it showed

Two fresh seeds with moves broke genuineness: a node asked a shard who leads it, although no request had involved both.

## Cause

The news of a move links all shards. If a link to a leader closes, a node that has any work at all looks for the successor, whichever shards that work needs.

## Test

`moves::a_node_does_not_look_for_a_leader_that_it_has_only_told_of_a_move` is expected to fail.

## Attempts that failed

None was built. The search could be kept to the shards that the directory has had as partners. Blocked clients and subscribers would then have to count as such.
