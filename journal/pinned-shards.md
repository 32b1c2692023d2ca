# Pinning each shard to a core

Status: rejected. The code is in [a patch](patches/pin-cores.patch).

**Problem.** At 60 × 3 on 32 cores, `schedstat` showed threads waiting for a core about as long as they ran, while a sixth of the machine was idle.

[A patch](patches/pin-cores.patch) keeps a shard's three replicas on one core. **It saves about 8% of the CPU, but does not reliably shorten the tail, so it did not land.**

All runs offered 80,000 a second with 1 ms links, and lasted 8 s unless it says otherwise. All audits were clean, and none held. Waits are in ms.

| Build | Placement | CPU, µs | Cross-shard p99 | The worst tenth's p99, in each second after the first |
| --- | --- | --- | --- | --- |
| Plain, with 1 to 8% of the time stolen | Free | 293; 284 | 151; 216 | 60 to 189; 80 to 324 |
| | Six cores for twelve shards | 282 | 204 | 51 to 261 |
| | One core, of 30 | 268 | 111 | 46 to 71 |
| Profile-guided, on a quieter machine | Free | 285; 273 | 89; 89 | 40 to 46; 46 to 54 |
| | One core, of 32 | 256; 258 | 86; 78 | 57 to 342; 72 to 375 |
| | The same for 40 s | 262 | 90 | 54 to 639 |

I built the patch on the strength of the third row, which also had the least stolen time. But the busiest shard has twice the others' load, and pinned beside one of them its leader waited for the core 55% of the time.
In one pinned run of 6 s at 130,000, all bookings were answered, with a cross-shard p99 of 81 at 170 µs. It had no control.

The fourth row misses mainly by its first second, probably while the leaders dial each other. A run of 60 s might hold. I did not make one.

## Also tried

One to three runs each, on hosts that withheld up to 8% of the time, so only a large gain would have shown.

| Change | Result |
| --- | --- |
| Huge pages for the heap | 298 µs against 288 at 60 × 3. Of 190,000 offered to 8 × 3, 117,000 and 163,000 committed, against 149,000 and 152,000 |
| `SCHED_IDLE` for appliers and flushes | 21 elections at 60 × 3, and no gain at 8 × 3 |
| `SCHED_BATCH` for those | No gain at 8 × 3 |
| A batching delay of up to 3 ms | 275 µs, and the same tail |
