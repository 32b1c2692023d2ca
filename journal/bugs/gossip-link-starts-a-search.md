# A node looked for the leader of a shard that it had never needed

Status: fixed. Found by the simulator, and not shown on real processes. No request is delayed or answered wrongly.

## How it showed

Two fresh seeds with moves broke genuineness: a node asked a shard who leads it, although no request had involved both.

## Cause

The news of a move links all shards. If a link to a leader closes, a node that has any work at all looks for the successor, whichever shards that work needs.

## Fix

Unless it has subscribers, it looks only if it has ever asked that shard for something, or been asked by it.

## Test

`moves::a_node_does_not_look_for_a_leader_that_it_has_only_told_of_a_move`, with the mutant `StrangersLossStartsASearch`.

## Cost

Its first request for such a shard may go to the former leader.
