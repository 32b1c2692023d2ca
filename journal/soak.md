# Two hours with restarts

Status: a record of measurements.

**Question.** In a soak of 44 minutes, neither a leader's memory nor its folder clearly levelled off. Do they?

**The folder nearly does. Memory had not after two hours,** but flattens when the same traffic runs faster. It stayed far below the manual's allowance of twice `memory` plus 1 GiB.

A release build of 32a0366c ran as 3 × 3, with `--memory 128MiB --keep-tokens 10m`, beside compilers. It got 1,500 transfers and reads a second, and 290 holds with lifetimes, among streams, queues, scripts and subscribers.
A reader followed the feed. Every five minutes a node was killed and restarted, and 500 slots moved. The two nodes below were never restarted.

| Means over 20 minutes, MiB | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| s0a's own memory | 72 | 126 | 143 | 152 | 173 | 203 |
| s1c's | 73 | 123 | 147 | 170 | 181 | 210 |
| s0a's folder | 224 | 332 | 333 | 335 | 332 | 346 |
| s1c's | 229 | 351 | 351 | 359 | 368 | 394 |

All 24 audits were clean. Open files stayed near 400. Four of about 105,000 rounds of the mixed client met a refusal.

## What grows

Each part then ran alone for eight minutes, at c92758bb, on 2 × 3 with `--memory 32MiB --keep-tokens 1m`.

| Traffic | s0a's memory after 40 s | After 4 minutes | At the end |
| --- | --- | --- | --- |
| 8,000 transfers a second | 27 | 57 | 66 |
| A move every few seconds | 100 | 112 | 111 |
| The mixed client: 1.4 million holds | 38 | 94 | 143 |
| Six of them: about 6 million | 103 | 238 | 209 to 277 |
| Only `SET PX`: about 40 million | 244 | 320 | 306 to 340 |

So keys with lifetimes drive it, but 28 times as many take under three times the memory. That is no leak for each key.

## A heap profile

**What grows is caches that are still under their limits.** A leader with `--memory 32MiB` ran for 30 minutes under heaptrack, with the system's allocator. It got about 950 holds with lifetimes a second, among hashes, a stream, a list and scripts.

| Live heap, MiB | After 13 minutes | 23 | 31 | Bounded by |
| --- | --- | --- | --- | --- |
| Tables' hash indexes | 7.3 | 6.3 | 3.3 | 13/16 of `memory` |
| Filters | 2.8 | 2.4 | 2.0 | The runs that have one |
| Cached rows | 4.0 | 4.0 | 4.0 | An eighth of `memory` |
| All | 28.0 | 26.2 | 22.4 | |

The peak was 34.0 MB after 13 minutes, and 35.1 at the end. An expired key leaves rows in three spaces, and each may hold 48 MiB of garbage before it is compacted for that. Their indexes grow meanwhile, which is why lifetimes drive it.
Lookups of new keys also fill the row cache. With `--memory 128MiB` and a third of the rate, that takes about twelve times as long, which fits the two hours above.

Release 0.2.0 ran the same traffic as 2 × 3. Its nodes had 26 to 42 MiB after 4 minutes, 42 to 55 after 34, and 40 to 57 after 85. So no leak was found, and nothing was changed. Neither run had moves, restarts, subscribers or a feed.

**Slow readers** of scripts' replies of 8 MB took a node with `--memory 64MiB` to 765, 933 and 985 MiB in 15 s, with 40, 200 and 800 connections. The manual allows it 1,152.
