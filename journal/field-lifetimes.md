# Lifetimes for a hash's fields

Status: current.

This continues [Expiry](expiry.md).

## The problem

A model that wrote a booking service needed a key, an index and a sweeper for each hold. Redis 7.4 and Valkey 9 give a field its own lifetime. Here that must follow the rules for keys: a field ends once, for everybody,
through failovers, moves and restores. A hash without such fields must pay nothing.

## One deadline for the protocol

| Option | Why, or why not |
| --- | --- |
| A second kind of entry in the expiry index | Postponing, dating, compaction, repair, moves and restores would each need to know it. |
| **The record's deadline is the next time at which anything in it is due** | Chosen. To all of those it is a key with a lifetime, and `crates/protocol` did not change. Only the step that expires a key looks inside. |

The key's own deadline then moves into the header. All times there are on the hash's own scale, which only the record's deadline ties to the shard's. A move or a restore shifts that one number, and no page.

The fields' deadlines lie in the tree that sorted sets use and hashes did not, once by time and once by name. A flag beside each value would have spared the second, but the first `HEXPIRE` on a large hash would have rewritten it.
As it is, no read of a value changed.

A step on a field's deadline holds the same operation as one on a key's. So scripts' expectations, pinned deadlines and the limit of one clock apply as they are.

## Crowds

A transaction that meets a due field is postponed until that has been removed. If a field ends every millisecond, the next is due by then, and nobody is ever served. A busy train's holds are just that.

| Option | Why, or why not |
| --- | --- |
| Reads hide due fields, and writes remove them | A read would show that the time has passed, which only logged steps may. A new leader could bring a field back. |
| Only the named field counts | `HGETALL` and `HLEN` would still starve. |
| Round all deadlines up | Every lone hold would be late. |
| **If a removal leaves three fields that end within 100 ms, they go together with the last of them** | Chosen. No field ends early, and one that is alone ends on time. |

In the simulator, on 4 ms links, the mutant without that rule starves a client of a hash with 3,000 fields that end a millisecond apart.

## The feed

An expiry's edits have a member number that no batch has. Release 0.3.0 reads them as before, so this needs no level. A new operation would have, and the code that records changes does not know the level.

## Checks

A property test holds the steps against a map. Another compares random commands with Valkey 9.1, and is skipped with an older `redis-server`, as in CI. One run of 4,000 agreed. It leaves out the commands that Skein refuses for their time, since Valkey takes deadlines beyond 2^46 ms.
Seven directed simulations catch five mutants. A sixth survived and is not in the catalogue: **no test notices if a deadline that a script has given a field and then read is not pinned.**
**The seeds' workloads give no field a lifetime,** since the reference model's time stands still and it knows only whole keys to expire.

## Limits

- Nothing was timed on real processes.
- One step removes about 2,000 fields. So a hash in which a million end at once refuses its clients for some seconds, unless all its fields end.
- A hash with such fields is not lent for reading.
- `COPY`, `RENAME` and `DUMP` take a step for each field with a lifetime, so a few thousand at most.
- An import that is run again does not compare fields' deadlines.
