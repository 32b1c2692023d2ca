# Moving slots

Status: current, and continued by [A map of many ranges](many-ranges.md).

## The problem

A shard's slots were fixed when the cluster was made, so a full or busy shard could not be relieved. A move must keep every promise while clients
work and nodes fail, and cost nothing while nothing moves.

## The choice

Ownership is state in each shard's log, and every step of a move is an ordinary transaction: `Begin`, `Load`, `Seal`, `Flip`, `Cancel` and `Drop`. The multicast already orders
a flip against every other transaction of both shards, so there is no coordinator, and no map that must be right. The mover is in the source's leader, where the simulator covers it.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Where do the changes come from? | The leader's deliveries | The applier | The applier is up to 32 ms behind, which would add to the pause. |
| What is copied? | Each chunk from the latest checkpoint | One pinned checkpoint | A long pin holds disk space. The changes cover all that a later checkpoint may show. |
| How much moves at once? | A piece of about 3 s or 256 MiB | The whole range | The changes are kept in memory, and a failure loses only one piece. |
| Who ends an abandoned move? | Each leader, by a `Cancel` | A timer that unseals | The flip may have been decided. |
| What becomes of deadlines? | They are shifted, with a margin for drift | They are copied | Each shard counts its own time, which stands still while it is down. |

## Figures

One machine of 32 cores at a load of 60 to 100, with the data in memory-backed folders unless noted.

| | |
| --- | --- |
| CPU for a booking while nothing moves, 4 × 3 on the shared disk, six pairs of simultaneous runs | 198 µs before the ownership checks, 196 after |
| Copying values of 10 kB, 2 × 3 | 186 to 200 MB/s; 70 to 90 on a shared disk and without priority |
| Copying values of 100 bytes | 117 to 156 MB/s, about a million rows a second |
| The pause, on an idle cluster | 1 to 7 ms |
| The pause beside 10,000 bookings a second, 4 × 3, 35 pieces | median 3.7 ms, longest 31 ms |
| The same on the shared disk at a load over 110, with faults | median 41 to 62 ms, longest 232 ms |

## What went wrong

- **A resend was told `NOSCRIPT` although its token had committed.** A rerouted script gets a stale answer without records, and the node took any stale answer to mean that the token was new. About one seed
  with moves in 20,000 showed it.
- **An idle cluster paused for 26 ms every time.** I suspected the disk and then the applier. The seal's delivery was waiting for a heartbeat, as deliveries do when nobody needs them.
- **A target that missed its cancel stayed busy for four deadlines,** which slow links had stretched past the simulator's bound. It now waits for two, and only one stretches.
- Scripts were rerouted for ever when splitting their parts again only changed the order.
- Five of 31 mutants survived at first. One test's shards had no difference in time, and in another a resend overtook the race that it was to show.

## What is left

- Each piece keeps its own epoch, so thousands of moves make the map, the gossip and the status large.
- A `WATCH` of a missing key can fail as too old after a move between shards that have been down for very different times.
- After a forced recovery, a shard could serve slots that it had given away. That is [fixed](bugs/forced-shard-serves-slots-that-it-gave-away.md).

## A model review

It wrote none of the code, and used redis-py on real processes, on a machine at a load of 100 to 160.

It found that [a slow slot with a lifetime never moved](bugs/slow-slot-with-a-lifetime-never-moves.md), that [the bench spun](bugs/bench-spins-on-a-shard-without-slots.md) on a shard without slots, and that
[a cluster-mode client can overlook such a shard](bugs/cluster-client-overlooks-a-refilled-shard.md).

These were staged, and held:

| What | How |
| --- | --- |
| Pipelines, blocks, collections and scripts | 122,000 commands gave Redis's replies while 271 pieces moved. In one of the two runs, leaders were killed, paused, cut off and wiped, and all nodes were killed twice. |
| Tokens | 3,891 tokens, resent to all nodes, each ran once, through 204 pieces and 12 faults of leaders. The next four rows are of the same run. |
| `WATCH` | All 1,889 blocks that were not refused ended rightly, for missing, recreated, present and changed keys. |
| Contended scripts | 7,798 transfers kept their sum in 3,476 reads. |
| Lifetimes | None of 277 ended early, and no `PTTL` grew. |
| `SCAN`, `KEYS`, `RANDOMKEY` | 175 of each. No listing missed or repeated a key. |
| A flush in mid-copy | Alone, in blocks, in a pipeline and in a script. No key came back. |
| Large values | Strings, fields and stream entries of 1 and 2 MiB and 40,000 members went there and back, while a list grew and every node ran scripts on them. |
| Failed shards | Either one died in mid-copy. Nodes that had missed a move found the slots while the former owner was down. A target was paused 25 times, and the source's other key was always served. |
| Damage | A table of the source's leader was damaged in mid-copy, and no value changed. |
| Full disks | A full target gave a clear error and took writes again. A full source gave all its slots away. |
| Others | Two operators with opposite orders, a lost shard's first reads, `skein import` between moved clusters, and killed folders of 4ed77cb2. |

Smaller things that remain:

- Requests with two `PTTL`s are refused once if a flip separates their keys.
- After the source had been down for six minutes, a `WATCH` of a missing key failed as too old. An idle source did no harm.
- The bookings of `skein bench` are laid out by the founding map. Their audit holds after a move, but not their shares.
- `skein move` does not count the bytes of a piece that takes over 10 s.

Only read: tokens that are forgotten during a move and wrong clocks, which were [staged later](bugs/suspicions-about-moves-staged.md), `unsafe-recover` and a locked cluster. No pause of the target happened to meet the vote on a flip.
