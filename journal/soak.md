# Two hours with restarts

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

So keys with lifetimes drive it, but 28 times as many take under three times the memory. That is no leak for each key. I guess at buffers that fill slowly, and the allocator; no heap profile was taken. A slow leak is not ruled out.
