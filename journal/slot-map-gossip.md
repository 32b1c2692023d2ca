# The slot map without a full mesh

Status: current.

**Problem.** `CLUSTER SLOTS`, `SHARDS` and `NODES` name every shard's leader. A node that was asked sent a message to every other
node, and kept the links. Cluster-aware clients ask every node, so they linked all nodes with all, and the lowest role may ask.
[A thousand nodes](a-thousand-nodes.md) had noticed this and left it.

## Options

Only the last was built. The figures of the others are arithmetic, for 333 shards of 3.

| Option | Links of a node | Why not |
| --- | --- | --- |
| Ask only the supposed leaders, or cache the answers | 333 or more | Still grows with the cluster. |
| Answer from what transactions have taught the node | none added | An idle node would name a dead leader for ever. Skein never says `MOVED`, so nothing else would correct a client. |
| One shard collects the leaders | 999 at that shard | It moves the growth to one place, and that shard's failure stops the map. |
| Gossip with random partners | all of them in time, or a dial for each message | Links are not closed, and a dial may be a TLS handshake. |
| Gossip among fixed neighbours, always | 6 | The simplest. But a shard would hear from others with no client involving it, which [a test](../crates/cli/tests/cluster/genuine.rs) forbids. |
| **The same, on demand** | 6 | |

## The design

[`gossip`](../crates/protocol/src/gossip/mod.rs) describes it. The state is one ballot for each shard, merged by taking the larger.
The neighbours are the node's own shard and a de Bruijn graph over the shards, once for each replica number. A node that is asked
starts a wave at most once a second, and for three seconds after a wave every change of leader is pushed at once. A message
carries the whole state, three bytes a shard. That grows with the cluster, but it is about a hundredth of the reply that the client asked for.

The gossip does not feed the directory by which transactions find leaders, and a gossip message that cannot be sent raises no
doubt about a leader. So a wrong map can cost a client a hop, and nothing else. For that reason it has tests of its own, on up to
999 nodes in memory, and no part in the simulator. The news of moves is [repeated until it has arrived](bugs/missed-move-is-never-heard-of.md).

I first meant to spread the demand as a time to live. Each hop's delay then adds to it, so that a slow network could keep it alive for
good. A numbered wave ends by construction. And the plain de Bruijn graph failed the test that removes each shard in turn: of three
shards, the first and the last were linked only through the second. They are now each other's neighbours.

## Measured

`scripts/slot-map --shards N` asks every node for the map every 50 ms, runs redis-py's cluster client against the cluster for 5 s, and
then kills a leader. One run each, with 1 ms of delay, on 32 shared cores at a load of 14 to 20 before the start. "Before" is 424658b.

| Nodes | | Connections of a node (median, most) | Sockets in all | Messages a second to the median node | Maps given a second | Client's SET and GET (p50, p99) | Last map that named the killed leader |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 | before | 25, 25 | 598 | 620 | 480 of 480 | 10, 16 ms | 27 ms |
| 24 | after | 8, 9 | 192 | 5 | 480 of 480 | 11, 16 ms | 14 ms |
| 180 | before | 357, 358 | 64,074 | 1,981 | 1,502 of 3,600 | 124, 511 ms | 59 ms |
| 180 | after | 8, 11 | 1,512 | 6 | 3,600 of 3,600 | 12, 108 ms | 15 ms |
| 999 | after | 9, 12 | 8,764 | 6 | 19,572 of 19,980 | 19, 67 ms | 53 ms |

Six neighbours can make twelve connections, because two nodes may dial each other at once. The old code was not run at 999 nodes.
Writing out the reply still takes time in proportion to the cluster, and it is not cached.

Skein's own client reads the map once, and follows a failover by asking the shard's replicas, so it should not notice. With 3,000 bookings a
second on 8 × 3, at loads of 22 to 44, the shard committed again 21 and 19 ms after a kill (before: 40 and 17), and 172 and 171 ms after a pause
(before: 178 and 170).
