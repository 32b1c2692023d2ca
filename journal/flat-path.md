# From the parser to the log

Status: current. The flat encoding was [built later, and rejected](flat-parts.md).

**Problem.** Frontends took 32 to 40 µs of a booking's 211, 60 as a script, and 85 with stock clients. The plan was one flat encoding, with
steps as views into a buffer, so that a part would not be built, split, encoded, decoded and dropped. I did not build that, and this says why. [It was built later](flat-parts.md), and tied.

**Method.** Unless it says otherwise, a figure is from two clusters of 2 × 3 with 1 ms links that ran **at the same time**, for 14 or 16 s. It is the CPU
time of one kind of thread for one booking, in µs. The machine had 32 virtual cores and 40 to 100 runnable threads, so only the two sides of a pair can be
compared, and most pairs missed the latency bound on both sides. All audits were clean. Pairs were run once unless several figures are given.

## The wrong guess

`cargo bench -p skein-frontend` runs each stage with warm caches.

| Before any change, µs | Frozen style | Script |
| --- | --- | --- |
| Parse, plan, split, encode, reply and free | 4.4 | 7.5 |
| Decode the part | 0.48 | 0.55 |
| Replay it | 0.63 | 0.92 |

So all the building and decoding on three replicas came to 8 µs, and views could have saved perhaps half of that. In a node, the same frontend took 24 µs: about 4 in
the kernel, 5 in the store, and **15 for the work that takes 4.4**. A request is in flight for 5 to 10 ms and is read by another core, so every line of it is cold
when it is freed. mimalloc then hands out other cold blocks. And a thread that has slept has lost its code too. Views would have changed every user of
`Part` and removed only some of those lines, so I went for the misses.

## What each change gains

| Change | Traffic | Frontends | All threads |
| --- | --- | --- | --- |
| Prefetch a batch of replies' requests before freeing them; box plans; hash a block in one call; a hash table of commands | 40,000 | 21.4 to 19.2 | 108 to 105 |
| Magazines in front of mimalloc, before any other change | 40,000 | 20.3 to 20.2 | 102 to 101 |
| The same after the first row, twice | 40,000 | 20.6 to 20.0; 21.0 to 18.8 | 109 to 109; 109 to 108 |
| The same once the leader's loop and the store had become cheaper | 40,000 | 15.4 to 14.9 | 85 to 82 |
| | 30,000 scripts | 24.1 to 22.5 | 104 to 99 |
| | 20,000, stock clients | 66.7 to 66.2 | 164 to 162 |
| [Frontends share a thread](shared-frontend-threads.md) | 10,000, stock clients | 72.4 to 53.8 | 226 to 202 |

The four changes of the first row were not measured apart. Nor were two small ones: no Lua table for an `OK` that a script drops, and prefetching a part's
records and reference counts. One more pair of the magazines' had syncs of 0.69 and 0.48 ms, and so other batches: 111 against 120.

**Long parts** had only their first keys prefetched, and a pipeline's lookups and writes were 40 to 50% of the loop and the appliers. They are now prefetched in
chunks. These are `redis-benchmark` with 50 connections and 100,000 keys on 1 × 3, in µs for each command. The new side also had ten minutes of other changes.

| | `GET`, 64 deep | `SET`, 64 | `GET`, 16 | `SET`, 16 | `MSET` of 10, 16 deep |
| --- | --- | --- | --- | --- | --- |
| Before | 4.72 | 5.86 | 3.80 | 3.15 | 22.2 |
| After | 3.73 | 4.57 | 3.35 | 3.28 | 18.9 |

In that run the appliers also prefetched the rows that short parts overwrite. That seemed to cost a booking 1 µs, so only long parts do it.

## The magazines

I nearly dropped them. They took the allocator from 10% of a frontend's profile to under 4%, and at first the total did not move. They stayed because later pairs gave 1 to 5%.
The price is 150 lines with unsafe code, and at most 28 MB in the depot and 0.9 MB for each thread. The depot is emptied whenever memory is given back. jemalloc has such caches, and was not tried.

## What lost

| Option | Result |
| --- | --- |
| Huge pages for the heap, by `MADV_HUGEPAGE` on every anonymous mapping of 128 MB or more | Two pairs: 88 to 93 µs, and 83 to 81. The p99 went from 87 to 209 ms and from 69 to 145, and a node from 289 to 509 MB. [The stalls](hot-leader.md#stalls) are still there. |
| [Blobs whose tag fills a word](patches/aligned-blobs.patch), since most of decoding is stalls on moves of odd sizes | Decoding 460 to 430 ns, replaying 581 to 562, the frontend 3,470 to 3,620. A UUID would no longer be inline. |
| A decoder by hand, or an executor for the usual steps | Not built. Each would state a stored format or its meaning twice, for at most 1 µs on each replica. |

## What is left

At 25,000 bookings a second on each shard, a frontend's time is 27% in the kernel, 21% in the store, 22% in parsing and planning, 8% in replies and 5% in splitting and encoding.
Of a script's, 30% is Lua. With stock clients half is the kernel's, and 37% is two `send`s for each booking, which on one machine include the client's TCP. Only fewer packets would lower that.

**TLS** cost 3% of all CPU at 30,000 a second (104 to 107), and 8% with stock clients at 20,000 (150 to 162), so I left it alone.
