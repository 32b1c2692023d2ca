# Adding and removing shards

Status: current, but a change now [fits only the version that it was made from](rival-operators.md).

## The problem

The number of shards was in every config, handshake and data folder. It must change while nodes are down, without a master, and two operators must not both make "shard 8".

## The choice

The roster is part of each shard's state, with the addresses of added shards. A change is one transaction of all active shards, and fits only a shard with an earlier version. None of the alternatives was built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Who decides? | All shards | The owner of slot 0 | Every log then has the list, so a node that was down needs only its peers. The price is that all shards must serve. |
| Where are the addresses? | In the roster | In handshakes, like replacements | A node could know of a shard and not where it is. |
| Is a config believed? | Only for whom to ask | As the first roster | It may be edited, or a loser's. |
| When are certificates made? | After the commit | Before | A loser would hold the winner's identity. |
| How does a shard go? | It leaves, and is then removed | In one step | The removal would itself be a transaction that others must ask it about. |

A flush that lacks an active shard gets `Moved`. A removed shard's delegates count as having released everything.

## Checks

`skein-lab check --resize` was clean for 16 minutes on 3 × 3, on a machine at a load over 100: 1,549 faults, 28 additions, 27 removals, 30 moves and 18 rebalances. A second run beside it found the bug with ports below.
After that fix, three runs of 12 minutes were clean, one from the seed that had failed: 3,406 faults, 64 additions and 62 removals.

## What went wrong

- [A watch missed a flush](bugs/watch-misses-a-flush-before-an-added-shard.md) from before its key's shard was added.
- [A successor took the ports](bugs/successor-takes-an-added-shards-ports.md) of a shard that was being added.
- Rival operators who repeated their requests kept each other from ever committing. A leader now has one change under way at a time.
- One load that missed its deadline cancelled a whole piece, so in 3 of 5,400 simulated runs a shard never drained. Such a load is now sent again.
- A node that was down during its shard's removal waited for its peers for ever. A recovering node now pings other shards, which turn it away.
- A write that is in doubt at a removed shard can never be answered. Its client is disconnected.

## What is left

- A shard whose servers never start blocks `FLUSHALL` until it is [evicted](bugs/dead-empty-shard-cannot-be-removed.md).
- A removed node whose config lists no other living shard is never told.
- The heir of a leaving shard's share of `SCAN` on cluster ports learns of that a few milliseconds apart from the node that gives out the map.
- The record of the last flush lasts up to five minutes longer on an added shard, where it can fail a watch needlessly.
