# Large scripts

Status: current.

## The problem

A job queue's scripts do all of a backlog in one call, and their users cannot split them. BullMQ's met two limits: 10,000 keys at 1,700 finished jobs, and a cost of 16 MiB at 1,500 stalled ones.
On the same busy machine, Redis 7.0 took 250 ms for 25,000 finished jobs, and for 4,000 stalled ones.

## What was built

At level 5, a script that is too slow for a frontend thread is **large**. Each of its parts has an `Op::Large`, which chooses [another tariff](../crates/data/src/tariff.rs). No leader runs such a script again, and it joins no batch,
so the mark meets no revision, loan or share. A part without the mark costs what it always did.

| | Usual | Large |
| --- | --- | --- |
| Reading a record of up to 512 bytes again | Its size and 256 | Nothing. A missing key or a counter costs its name. |
| The fixed cost of reading a key | 256 | Nothing, since the number of operations is bounded |
| Using a page | 96 | 72 |
| An element that a search passes | Its size and 16 | Half a byte. If its size and last byte match, 4 more, and 12 more to decode it. |
| A write | Its size and 256 | Twice its size and 1,024 |
| The limit at a shard, and of a run | 32 and 16 MiB | 64 and 56 MiB |

So a large part writes no more than any other, which moves and the disk's reserve rely on. A search of a list compares elements without decoding them, under both tariffs.

A script may have 70,000 operations. Only its own node checks that, so the number can change without a level.

## Prices

Twenty kinds of step were each repeated up to a part's limit. These are nanoseconds of CPU for each byte of cost, on a busy machine.

| Step | Usual | Large, at first | With the quicker search, and 96 for a page |
| --- | --- | --- | --- |
| `LPOS`, of six kinds | 0.4 to 0.9 | 3.1 to 3.6 | 1.3 to 1.7 |
| `LSET` | 2.5 | 3.9 | 3.1 |
| `ZINCRBY` | 3.3 | 5.5 | 3.4 |
| `ZADD` of 100 members | 2.3 | 3.4 | 2.5 |
| `HGETALL` of 20,000 fields | 2.8 | 2.8 | 3.1 |

So it was not only searches that paid too little, but all that uses many pages. With 96 for a page, BullMQ could no longer recover 5,000 stalled jobs. So a page costs 72, and the search, which had become cheaper than the rest, gave back some of its price.
By their charges that puts searches at about 2.2, and `ZINCRBY` at about 4.

## Why not more

A leader runs a part in one turn. These are its longest turns with the limits lifted, as sampled user time. The build had `opt-level = 1`, and the machine's 32 cores had a load of 65 to 175.

| Script | Operations | The attempt that commits | A stale attempt |
| --- | --- | --- | --- |
| 5,000 stalled jobs | 60,000 | 265 to 307 ms | |
| 12,000 finished jobs | 84,000 | 362 ms | 600 to 716 ms, before its snapshot used hash tables |

The profile is flat: a leader passes over a part's steps many times, and gives each key a row and a lock. We chose the limit at which the attempt that commits takes about 250 ms in that build. These are at the limit, at a load of 280:

| Script | The longest turns, in user time |
| --- | --- |
| 55,000 `SET`s, or 28,000 with a TTL | Under 100 ms |
| 5,000 stalled jobs | 201 to 266 ms |
| 9,750 finished jobs | 212 to 379 ms |

On that machine a turn took up to five times its user time, and leaders changed in most of these runs. A release build then showed that a stale attempt is the worst, and that its keys matter more than its operations. [That bug](bugs/script-on-many-keys-deposes-a-leader.md) led to a limit on the stale keys of one attempt.

| Option | Verdict |
| --- | --- |
| Only raise the constants | Tried first. 5,000 stalled jobs made turns of a second, and a transaction could write hundreds of megabytes. |
| Count each page once in a run | Our first guess at the cause. Pages over 512 bytes were already counted once. The cost was that of walking over their elements. |
| Lock the whole shard in place of each key | Not built. It saves the rows, but fetching needs them, and all other requests would wait for the commit. |
| Run a large part over several turns, or on another thread | Not built. Only this would reach Redis's 25,000 without a stall. |
