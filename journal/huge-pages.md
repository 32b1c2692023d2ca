# Huge pages, made ahead of the heap

Status: current. They are now [made in another order, and also while a node is idle](opening.md#the-heap).

**Problem.** A booking's profile is flat, and its hottest lines are prefetch instructions, which should not wait at all. One that does is waiting for the page tables. In a virtual machine each step of that walk is itself translated.
Huge pages had been rejected [three](hot-leader.md#stalls) [times](flat-path.md#what-lost) [before](pinned-shards.md#also-tried): their first touch stalled a serving thread for milliseconds, and separate runs showed no gain.

**Result.** They save 6 to 7% of the event loops and frontends, and 10 to 13% of the appliers. That is 6 to 8 µs of a booking's 106. **A busy node takes about 250 MB more,** within its `memory` setting.

## What a miss costs

A chain of dependent loads, in ns for each, on a crowded virtual EPYC. One run.

| Spread over | Small pages | Huge pages | After a sleep of 0.7 ms: small | Huge |
| --- | --- | --- | --- | --- |
| 1 MB | 171 | 182 | 227 | 188 |
| 4 MB | 192 | 178 | 352 | 198 |
| 16 MB | 219 | 185 | 463 | 235 |
| 256 MB | 490 | 314 | 639 | 396 |

A first touch cost 3 µs for a small page, and up to 10 for each 4 KiB of a huge one, or 5 ms in all.

## How to see the gain

Separate runs differ by more than it. So half of the leaders and one follower of each shard got huge pages, and were compared with their like in the same run. That was 8 × 3 at 150,000 a second on 32 quiet cores, once for each row.

| CPU with them, over that without | Leaders' loops and frontends | Followers' | Leaders' appliers | Followers' | Log writers |
| --- | --- | --- | --- | --- | --- |
| The heap | 0.94 | 0.93 | 0.87 | 0.90 | 0.98 |
| The program's code too, copied to huge pages | 1.00 | 1.04 | 1.04 | 1.02 | 1.01 |

I expected the code to gain, since a leader runs on over 400 of its pages. It did not, so that was dropped.

## Options

| Design | Verdict |
| --- | --- |
| The allocator asks for them | Rejected before: whoever touches one first waits |
| [A thread joins small pages once half of them are in use](patches/joined-pages.patch) | It takes only 15% more memory. But it copies the heap in a sale's first seconds, which are the worst already. In one pair of 15 s at 160,000 it took 110 µs against 111, and at 200,000 on 10 × 3 the first 11 s all missed the bound. |
| **A thread makes them 64 MiB ahead of the highest block** | Chosen. Nothing is copied but what was there before the node got busy, and serving threads take no faults for a growing heap. |

Runs of 12 or 13 s on 10 × 3 at 200,000. The last two had [the other changes](full-machines.md) on both sides. *Withheld* is cores that the host took.

| CPU in µs: without; with | Median, ms | Withheld | One follower, MB |
| --- | --- | --- | --- |
| 108; 104 | 29.3; 23.7 | 0.3; 0 | 250; 540 |
| 108; 99 | 47.3; 30.0 | 1.3; 0.2 | 380; 571 |
| 105; 98 | 31.0; 44.2 | 0.1; 3.1 | 370; 627 |

They cover the allocator's first GiB, and no more than `memory`. A node gets none until it is busy and has 48 MiB. `MIMALLOC_ALLOW_THP=0` turns them off. The load generator gained under 1 µs, and has none.

## What it costs

- The highest block lies about twice as far as the memory in use, because of buffers' spare room and half-filled chunks. Pages that were made and never used are not given back when the node gets quiet.
- **A new machine's first run is no better, and may be worse,** since its host must supply twice the memory. One had 131 µs at 160,000, against 120 on another machine without them. Another, with 2.2 cores withheld, committed 139,000 of 180,000 and had two elections.
  After that I had the thread work for at most a third of its time, and touch a free page before it holds up the others to collapse one. The figures above are from before those two changes.
