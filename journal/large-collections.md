# Commands over large collections

Status: current. Intersections and differences are cured. Removing or renaming at any size has a design, and is not built.

## A guess that fetched a whole set

`SINTER` of 1,000 members with 50,000 took 250 times as long as in Valkey. The code read only the smaller set in full, so I expected the cost in its thousand lookups. But `SINTER` of **ten** members with 50,000 was as slow.

A command over several keys first runs on guesses, and an unknown key is guessed to be missing. So every input seemed empty, and reading all of an empty set seemed cheaper than looking members up in it.
The shard then answered that stale run with all that it would have read: the whole large set, for each call.

An input that seems to be missing is now not read, unless all of it is needed anyway. Its type is certified as before, which covers its absence.

| Three shards on a busy machine, one connection, two runs each | Before: least ms; CPU ms | After |
| --- | --- | --- |
| 10 and 50,000 members | 81, 92; 223, 236 | 2.5, 3.0; 11, 15 |
| 1,000 and 50,000 | 79, 78; 214, 87 | 20, 19; 30, 27 |
| The same under one `{tag}` | 62, 126; 74, 180 | 25, 21; 43, 35 |

The build before was a release build, and the one after had no link-time optimisation or profile. The CPU includes nine idle nodes.

**The cost.** Two sets that are both too large for their keys' own records now take up to two more rounds, since their sizes come first. Reading the second one whole if it has few members would save a round,
but its members may be a megabyte each, and the read could then fail where the lookups pass.

**What is left.** A thousand lookups still bring about 700 pages to the client's node, which runs them again. `SMISMEMBER` of the same members takes a quarter as long, since only its output travels. A stale answer
that carried outputs in place of pages would close that gap for scripts too.

## Measured, and left

| Command | CPU of all nodes | Where it goes |
| --- | --- | --- |
| `ZADD` of 1,000 into 200,000 | About 200 ms | Half in the three appliers, a third in the leader's vote, and a tenth in its prefetch. Each runs all 2,000 changes of the tree. No function has over 12% |
| `RENAME` of 20,000 fields and back | About 600 ms | A third in sorting and moving the fields, by name for the read and by hash for the store |

## Removing or renaming at any size

`RENAME` of 100,000 fields is an error, and so is `LREM` or `ZREMRANGEBYRANK` if it both removes and keeps very many. Each is one transaction, and [a transaction's cost](../docs/commands.md#cost) is bounded so that no shard stalls.

- **Lifting the bound for removals** would hold all changed pages in memory, and stop the leader's loop until it is deposed. Its successor would inherit the same work.
- **An alias from the new name to the old pages** serves [only one slot](bugs/large-key-cannot-be-renamed.md).
- **A fence** would serve all of them. The first transaction marks the key's record with the command and its progress, and is the moment at which the command takes effect. Further transactions do a bounded share each.
  Any other request that meets the mark helps to finish it, so no failover or lost client leaves it behind. Every reader of pages must know the mark: reads, scripts, expiry, moves, backups, exports and the feed. That is why it was not begun beside other changes to reads.
