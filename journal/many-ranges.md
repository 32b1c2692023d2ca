# A map of many ranges

Status: current.

## The problem

Moves cut the map into ranges, and ranges with different epochs never merge. A model that tested as an operator ended with 1,736 of them. `DBSIZE` then took 1.4 s, and `remove-shard` 158 s.

I reproduced it with three shards, 1 ms links and 100,000 keys. Every other piece of six slots went from shards 0 and 1 to shard 2, which was then removed. There were two causes, and both were a fixed cost for each range.

- A walk took one round trip for each range, 2.7 ms.
- `remove-shard` made 870 moves of 0.2 s. Each has a checkpoint, about ten commits and a poll of the status.

## Figures

Each is the median of three calls, but for `remove-shard`, which ran once. They are from development builds on four cores of a busy machine, and the versions did not alternate. Trust the ratios within a pair of rows.

| Version | Ranges | `DBSIZE` | `KEYS` | A whole `SCAN` | `remove-shard` |
| --- | --- | --- | --- | --- | --- |
| Before | 3 | 0.07 s | 0.12 s | 0.43 s | 2.9 s |
| Before | 1,739 | 4.73 s | 4.02 s | 8.45 s | 182 s |
| Reading ahead, and moves of spans | 3 | 0.07 s | 0.13 s | 0.40 s | 2.9 s |
| Reading ahead, and moves of spans | 1,739 | 0.27 s | 0.42 s | 1.11 s | 2.8 s |
| Also a cursor that goes on | 3 | 0.12 s | 0.17 s | 0.50 s | 3.7 s |
| Also a cursor that goes on | 1,739 | 0.09 s | 0.26 s | 0.97 s | 3.4 s |

The machine was busiest for the last pair.

## Walks

| Option | Verdict |
| --- | --- |
| Merge neighbouring ranges of one owner | It does nothing for ranges that alternate between shards. |
| Keep many legs in flight | It hides the round trips, but still has a request and a confirmation for each range. |
| One leg for each shard, with a cursor for each | Only `DBSIZE` could use it. `SCAN` has one cursor, and the sum would need a proof that every slot was covered once. |
| **A shard reads ahead** | Chosen. Only this one was built. |

A shard answers a leg together with its next ranges, each as a leg of its own. The delegate keeps those until its cursor gets there, so all rules of walks stay as they were, and `SCAN`, `KEYS`, `DBSIZE` and a script's `KEYS` all gain.
For a page, a shard reads ahead only its share of the names. Otherwise 60 shards would each read a whole page, of which one sixtieth is used.

I expected that to be all, but 0.1 ms for each range remained. Tables have no index by key, so each seek bisects by reading blocks. A scan now keeps its cursor, and the next range goes on from there if it is near.

## Moves

| Option | Verdict |
| --- | --- |
| Make each move cheaper | Ten commits are at least 30 ms on these links, so 870 moves would still take ten times too long. |
| Copy a span once, and flip each range by itself | It needs no new flip, but controls conflict, so the slots would stay sealed for seconds. |
| Have the target find the ranges in its own map | Its map of other shards' slots may be old. |
| **`BeginRuns` and `FlipRuns` name the ranges** | Chosen. Only this one was built. |

The other steps name the whole span, since the source has no rows between its ranges. Three things had to follow, and each has a mutant in `fragments.toml`:

- The source must have no leftovers in the span. They would overwrite what their new owner has written.
- The target may own slots between the ranges. A flip must not make it forget its unapplied writes there.
- After a failed move, the target's leftovers leave those slots out.

A backup's record of a flip still has one span, and a restore applies it to the slots that the source had. Merging news into a map was quadratic in the ranges, and is now one pass.

## What stays

Both need level 4. At a `cluster_port`, a walk still takes a round trip for each of the shard's runs. After a failed move of a span, the target deletes its leftovers one gap at a time.
A `FLUSHDB` of one of the target's own databases cancels a move whose span has that slot, and the command repeats it.
