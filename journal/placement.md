# Placing replicas on hosts

Status: current.

## The problem

`skein init` has three aims: no zone may hold a shard's majority, hosts should get equal numbers of nodes, and equal
numbers of first leaders, as a leader works much harder than a follower. A test asks for all three, the last two to
within one, on 120 combinations of zones, hosts, shards and replicas.

## What was tried

| Method | Result |
| --- | --- |
| Deal the leaders first; add followers greedily; then move single followers while that evens the load | Uneven for 36 × 5 on 3 zones of 60 |
| The same, breaking ties by taking the zones in turn | Uneven for 60 × 3 on 4 zones of 45 |
| Deal all replicas greedily, zones in turn; then choose leaders by bipartite matching | Even in all 120 |

The guess behind the first two was that leaders are the hard part and should go first. But with the leaders fixed, the
last shards can find free hosts only in a zone that they use already, and no single move mends that. Without that
constraint the greedy choice is plain round robin, and choosing leaders afterwards is a matching, which a dozen lines
solve exactly.

Zones of unequal size cannot be loaded evenly: keeping a shard's replicas apart comes first. Two zones are refused,
since one of them would hold a majority.
