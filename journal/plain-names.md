# Plain names, with no change of behaviour

Status: current.

## The problem

The code had well over a hundred private words for things that have standard names, and import cycles in most crates. [The index](README.md) has the table of old and new names.
Renaming and moving that much code can change behaviour without any test noticing.

## How we know that it did not

A simulator seed decides every delay and fault from one generator, so one extra message or one reordered step changes all that follows. We ran the same seeds at dc6375a, before the first rename, and at a3edf01, after
the renames, the splitting of modules, the new assertions and the removal of the [planted bugs](mutants.md).

| `skein sim` | Requests | Events | At a3edf01 |
| --- | --- | --- | --- |
| `--seeds 0..20000` | 382,017 | 77,566,852 | The same |
| `--storage --seeds 0..1000` | 50,419 | 62,945,635 | The same |
| `--load --seeds 0..12` | 247,025 | 4,383,341 | The same |
| `--load hot-key --seeds 0..4` | 77,131 | 1,740,532 | The same |
| `--load crowd --seeds 0..4` | 40,591 | 1,855,778 | The same |

So was every other number that the sweeps print: the counts of each rare branch, fault and answer, and each load run's figures. We compared those as sorted lists, since their names have changed.
No new assertion fired. This covers the protocol, the data model, scripts, the log, the store and the disk threads. It says nothing of the server's sockets and threads, or of speed.

A rename did break at least two tests, each of which looked for an old name inside a string. The compiler does not check those.

## Keeping it so

[`testing/imports`](../testing/imports) reads every crate with `syn`, and fails CI on an import cycle. Before the renames it finds 59, in 13 crates.

| Question | Answer |
| --- | --- |
| Between files, or between folders too? | At every level: sibling modules, each with its submodules, must have an order. |
| What of `use crate::Thing`? | A re-export counts where the item is defined. Otherwise `lib.rs` would hide every cycle. |
| May a file use its parent's items? | Yes. That is how Rust spreads one type's methods over files, as in `group/`. So the check cannot see a `mod.rs` that holds too much. |

The compiler is pinned, so that a new release's lints cannot fail CI. `cargo deny` checks licences, sources and bans in `.ci/run`. Security advisories need a database from the network, so only
the hosted workflow asks for them. That workflow has never run, because the project has no host yet.

## What still stopped a model new to the code

A model that had not seen the code did three tasks from the repository alone. All three succeeded.

| Task | What stopped them | Now |
| --- | --- | --- |
| Find where the final timestamp is chosen | The design's step 5 did not say who chooses it, and `Learner::conclude` had no comment | Both say so |
| | *Learner* is both Paxos's role and a non-voting server, and the glossary had only the first | It has both. The clash in the code remains |
| | *Block*, *round* and *member* each have two meanings or more | The glossary names the others |
| | `held` and `sides` | Comments; the names remain |
| Add `STRREV key` (three files, and it worked in scripts too) | "The plan" and "the shape of the reply" were not explained. The steps led to a new `Op`, and so to a new disk format, where a new `Shape` was enough | Explained in step 1 |
| | "The table", "arity", "transcript", "charge for its work", "paging and prefetching follow" | Reworded |
| Follow `SkeinShardLostCommits` to its code | The alert says *lost commits*, and the metric and the code say *regression* | The manual names the metric |
| | "The nodes that report it are those of other shards", "an index of zero names no block", "compares notes" | Reworded |

## Speed

dc6375a against a3edf01, the last commit of the renaming, in turn at 100,000 a second on 8 × 3: 191, 169 and 164 µs for a booking against 174, 168 and 166, with a cross-shard p99 of 55, 44 and 38 ms against 160, 40 and 37. The host withheld much CPU from the first pair.
