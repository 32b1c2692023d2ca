# Loading a large collection

Status: current.

**Problem.** Loading a sorted set took 8 to 15 times as long as in Redis. With a loader that costs nothing itself, the ratio was worse.

**It is now 28% faster, and still 15 times slower than Redis.** The rest follows from the layout, and from running each command twice in a row.

## Measured

200,000 elements through `redis-cli --pipe` into one shard of three with no added delay, beside one Redis with `appendfsync always`. Both kept their files in memory. The machine's load was 60 to 90, so only
figures that were taken side by side compare: Redis with the first column, and the last two with each other. Each is one run, in seconds.

| Elements in a command | Redis | Skein | Before | After |
| --- | --- | --- | --- | --- |
| `ZADD`, 1,000 with random scores | 0.50 | 10.7 | 10.7 | **7.8** |
| `ZADD`, 1 | 1.1 | 5.9 | 6.8 | **5.3** |
| `ZADD`, 1,000 with rising scores | 0.28 | 7.4 | | 5.4, alone |
| `HSET`, 1,000 | 0.26 | 1.8 | 1.9 | **1.7** |
| `HSET`, 1 | 0.50 | 2.2 | | |
| `SADD`, 1,000 | 0.17 | 2.5 | | |
| `RPUSH`, 1; 1,000 | 0.26; 0.06 | 1.5; 0.07 | | |
| `SET`; `MSET`, 1,000 | 0.50; 0.46 | 0.34; 0.34 | | |

So bulk loads of strings needed nothing.

## Where the time went

A member with a random score changes one page of the hash table and one leaf of the tree, about 1 KB each, and makes some 25 accesses to pages. It cost 25 µs in the leader's dry run, which fetches the pages, then 26 in its
event loop, and 15 in each applier. One connection waits for the first two in turn.

| Share of all samples | Cause | Change |
| --- | --- | --- |
| About 19% | Finding a page among those read and written, in B-trees of keys | Hash tables with random seeds. They are never iterated, so no result depends on the seed. |
| About 17% | Copying and freeing decoded pages | The executor kept what it had read, so the first change copied the page. It now lets go of it. A leader still copies what its overlay holds. |
| About 8% | Summing a node's entries, at each access | A node keeps its sums, as a page already did. |
| About 3% | Allocating each page's name | It is built in place. |

I measured the four only together. A later change, that the dry run keeps no second copy of a page, is not in the table.

Stored logs must replay to the same costs, so nothing that is charged could change. 12,000 random transactions on sets and sorted sets, of which 1,973 ran into a cost limit, gave the same verdicts, costs and bytes before and after.

## Not built

I had expected to halve the time. What is left has no item above 8%, and much of it is cache misses: a decoded entry takes about 80 bytes, so one command of 1,000 members passes over megabytes.

| | Estimate | Why not |
| --- | --- | --- |
| Pages that stay encoded, with a table of offsets | 30% | It rewrites every access to two stored formats. [Built later](#pages-that-stay-encoded). |
| A dry run that only reads | 25% | It must predict splits, merges and the free list, or the event loop waits for the disk. That is a second implementation of the tree. |
| No dry run while recent ones found all pages cached | 50% | One cold command would then hold up its shard for thousands of reads. |
| Not copying the header for each step | 10% of a single `RPUSH` | Too little. |

## Pages that stay encoded

Decoding, encoding, cloning and freeing entries were still about 30% of an applier's samples. A page or node is now [its stored bytes, with a table of where each entry ends](../crates/data/src/layout/packed.rs). Neither the bytes nor
the costs have changed. The price is a reader by hand for two kinds of entry, which a property test compares with postcard.

These are `redis-benchmark` with 50 connections on two clusters of 3 × 3 at the same time, three times, on a machine with a load of about 80. The control is 6692559c, so the new side also has that quarter hour's other features.

| Pipelines of 64 | A second, before | After | CPU of all nodes, µs, before | After |
| --- | --- | --- | --- | --- |
| `ZADD` on one set | 28,500; 26,400; 27,500 | 29,600; 28,300; 27,900 | 74; 78; 78 | 57; 61; 61 |
| `HSET` on one hash | 50,300; 52,000; 49,900 | 58,800; 56,200; 61,400 | 36; 34; 32 | 27; 27; 25 |
| `RPUSH` on one list | 99,800; 104,800; 96,500 | 120,000; 111,600; 108,100 | 17; 17; 16 | 14; 15; 14 |
| `HSET` on many small hashes | 143,700; 145,500; 165,000 | 137,100; 150,500; 171,100 | 15; 15; 15 | 15; 15; 15 |
| `ZRANGE` of 100, not pipelined | 10,300; 11,300; 8,100 | 27,200; 15,800; 12,700 | 79; 83; 108 | 79; 74; 68 |

**I expected `ZADD` to load a third faster. It takes 22% less CPU, and loads only 4% faster.** In a profiled pair the appliers fell by 25% and the dry run by 12%, but the leader's loop by 3%: the cache misses that it had
paid while decoding a node it now pays while searching it.

That loop was busy for only 40% of the run. **The limit is its [throttle](../crates/protocol/src/delivery/flow/throttle.rs),** which pauses after expensive work even if no cheap request waits. [Without the pauses](patches/no-pauses.patch), two
pairs loaded 72,800 and 79,500 a second against 25,800 and 29,000. That is only an upper bound, since the pauses are what protects other clients, and I did not measure what those lose. Two rules might keep most of it, and neither is built:

- Skip a pause of under about 2 ms. Each of a cheap request's turns could then wait that long.
- Pause only while cheap requests have come recently. The first one after a lull would wait for several long turns.

`GET` with 200 clients was profiled too, and left alone. The kernel had over 25 times the samples of any one function, in the event loops and in the frontends.

## Pauses only when they protect somebody

Both rules are now built, as one: a pause of up to 6 ms is skipped unless a cheap or a bulky request has run in the last 50 ms. The first cheap request after a lull thus meets one short turn, and brings the pauses back.

**My first version asked only about cheap requests,** and `floods::nor_does_one_of_large_reads_across_shards` failed with a wait of 995 ms. A read of 3 MB earns just under 6 ms, but most of its cost comes when it is answered, in a
later turn. So a request also keeps the pauses if over a quarter of its cost is input and output.

`redis-benchmark` with 50 connections on 3 × 3, with no added delay, on a quiet machine. One binary ran twice in turn without and with the rule.

| A second | Without | With |
| --- | --- | --- |
| `ZADD` on one set, pipelines of 64 | 26,200; 25,500 | 90,200; 88,700 |
| `HSET` on one hash, likewise | 66,000; 65,400 | 259,700; 195,100 |
| `RPUSH` on one list, likewise | 110,400; 110,700 | 231,900; 268,100 |
| 400,000 `XADD` on one stream, 16 pipelines of 100, at its leader | 321,800; 331,100 | 394,500; 370,700 |
| The same through another shard's node | 186,900; 198,700 | 208,800; 225,900 |

It has a price. These are the waits of a `SET` on the same shard during the `ZADD`s, in ms:

| | Median, without | With | Longest, without | With |
| --- | --- | --- | --- | --- |
| One every 150 ms | 2.9; 3.0 | 4.7; 5.5 | 10; 7 | 11; 8 |
| With gaps of 2 ms | 2.6; 2.2 | 3.2; 3.3 | 9; 10 | 13; 13 |

I did not find why the second row rose, since the pauses then apply. On a machine with a load of 60, one pair gave 3.9 against 11.9 for it.
A load beside steady cheap traffic gains nothing. Redis took [267,000 `ZADD`s a second](one-machine-figures.md#plain-commands) on another machine.
