# A part as one flat buffer

Status: rejected, since it gained nothing overall. The code is in [a patch](patches/flat-parts.patch).

**Problem.** A part is built as a vector of steps, split, encoded, passed to the leader's loop, and decoded again by each applier. The loop waits mostly for cache misses, and the busiest one caps the cluster.
One flat encoding was estimated to halve the frontends and take a quarter off the loops. [An earlier entry](flat-path.md) argued against it without building it.

**I built it, and it ties.** The busiest loop gains 4 to 7%, the frontends lose up to 6%, and the total does not move. It is kept as [a patch](patches/flat-parts.patch).

## What was built

- A part is its encoding, in the format that the log already had, with an index. So old logs need no translation.
- The index has each distinct key once, with its hash and its lock mode, and flags for the rarer kinds of step. No question about an ordinary part passes over its steps.
- The frontend builds it and frees the steps at once, while they are warm. Messages, the log and the appliers share or copy its bytes, and a large value is a slice of it.
- A key carries its place in the index. That gives its prefetched record and its row in the overlay without hashing it again.
- The members of a batch are ranges of steps, and not copies.

The **first version** decoded each step onto the stack for the unchanged executor. The **second** also lends records instead of copying them, and makes no key for a read. That takes a second path in the executor for `SET`, `ADD`, `REQUIRE` and `MGET`.

Planners still produce steps, which are encoded once the block is whole. The store still hashes each key itself. Writes are still a vector of records.

## Measured

The figures are µs of CPU for each offered booking, by kind of thread, as control to flat. The control is 8fb8db36. All audits were clean.

A quiet machine with 32 cores ran `scripts/measure --duration 11s` on the second version and its control in turn, three times. Every run held. These are the medians, with the threads' times from 5 s of each run.

| | Busiest loop | Its three runs | All loops | Frontends | Appliers | Total, for each committed |
| --- | --- | --- | --- | --- | --- | --- |
| 1 × 3 at 80,000 | 10.3 to 9.6 | 10.4, 10.3, 9.6 to 9.4, 9.6, 9.6 | 15.3 to 14.6 | 21.0 to 22.3 | 19.5 to 19.7 | 76 to 76 |
| 8 × 3 at 100,000 | 8.3 to 8.0 | 8.6, 8.3, 8.3 to 8.2, 7.9, 8.0 | 69.6 to 67.9 | 32.0 to 32.5 | 28.4 to 28.4 | 164 to 163 |

These pairs ran at the same time, for 14 s, on a machine with a load of 25 to 80. Most of the second version's missed the bound on both sides.

| Version | Traffic | Leaders' loops | Frontends | Appliers | All threads |
| --- | --- | --- | --- | --- | --- |
| First | 1 × 3 at 50,000 | 10.2 to 10.5 | 20.9 to 21.6 | 15.1 to 16.6 | 69 to 71 |
| | 4 × 3 at 40,000 | 43.1 to 43.7 | 30.2 to 30.9 | 19.4 to 21.6 | 142 to 146 |
| Second | 1 × 3 at 30,000, twice | 11.7 to 9.9; 10.3 to 9.5 | 16.6 to 16.8; 16.6 to 16.4 | 16.4 to 17.1; 15.2 to 15.7 | 67 to 65; 61 to 59 |
| | 4 × 3 at 20,000, twice | 43.9 to 42.6; 38.6 to 37.5 | 28.0 to 27.7; 24.2 to 22.8 | 19.0 to 19.3; 16.6 to 18.2 | 137 to 134; 124 to 118 |
| | 4 × 3 at 15,000, as a script | 50.5 to 52.7 | 36.8 to 39.4 | 20.3 to 22.0 | 153 to 161 |
| | 1 × 3 at 70,000, overloaded | 9.8 to 9.7 | 16.2 to 16.6 | 15.5 to 15.9 | 60 to 61 |

In one more overloaded pair, at 4 × 3 and 50,000, only the flat side left over 1% of the bookings unanswered. Each committed one took 83 and 84 µs.
The first version also had a copy that the compiler did not inline, which was 0.9 µs of its appliers' time at 1 × 3.

## Why it gains so little

- **Decoding was cheap, and indexing is no cheaper.** On three appliers, postcard took about 1.4 µs for a part. Indexing it and then making its keys take about as long.
- **The steps were already prefetched.** The loop's prefetching closures fell from 1.0 to 0.3 µs, which is about all that it gains. Its other misses are on rows, attempts, decisions and free blocks, and those are not in the part.
- **Hashing was never the cost.** It was about 0.1 µs of the loop.
- **At 8 × 3 the loops take 70 µs, and on one shard 15.** The difference is rounds, packets and cross-shard bookkeeping, which no encoding of a part changes.

## Why it did not land

It would buy about 4% of the ceiling at 8 × 3, and cost scripts 5% in their one pair, because validating them decodes all steps again. It also states a stored format twice, and four operations twice.
Planners that wrote straight into the buffer might win back the frontends' 1 µs (estimated), but would not help the loop.

## The appliers

Three appliers take 15 µs at 1 × 3. By the profile, about 3 are reads of tables, 3 lookups in memory, 1.5 puts, 1.4 decoding and 2 running steps. Most of it goes only if they put logged values blindly.
That makes the log larger and gives up the check of every verdict, so I did not build it.
