# The opening: from idle to the full rate

Status: current. Four causes are removed. **The first 0.1 s on one machine is still slow, and so is a store whose pages are cold.**

**Problem.** A holiday release goes from idle to its peak in a second. On 60 shards the first 4 s had [a p99 of 114 to 754 ms](the-target-again.md#60-shards), and on one machine every traced run began with a burst.

Waits are of cross-shard bookings, in ms, as *median/p99*. The runs on one machine had 32 quiet virtual EPYC cores, 1 ms links and a `quick` build, whose busiest leader is as full at 130,000 a second as a release build's at
160,000. They had a million riders and 4 or 5 s of rest, and an idle node gave its memory back after 2 s in place of 30. Every audit was clean. **I made no run on many machines,** and none beside the relay.

| Cause | How it showed | Cure |
| --- | --- | --- |
| Links were opened by the first message | 60 × 3 opened about 10,000 under load. With names for addresses, each dial also starts a thread | [A node links to all others](#links) once it has caught up |
| Carriers came late | An average over spans of 125 ms took three of them | [A step is taken whole](#carriers) |
| The heap outran its huge pages | 24 nodes took 140,000 faults a second for 4 s | [Fresh pages first](#the-heap), and an idle node keeps them |
| The busiest leader got its threads late | It gave away its frontends after 20 to 60 ms, and its links after 100 to 200 | [Short spans after an idle one](#threads) |

## Links

A node dials one peer every 10 ms, and later mends what has broken. So 180 nodes are linked within 2 s, and 1,000 within 10 (calculated). Followers link too, since they carry packets, and any of them may be the next leader.
That replaces [the early links of leaders](sixty-shards-on-one-machine.md) on an oversubscribed machine. Other clusters on one machine stay as they were.

| 60 × 3 at 50,000, acting as on separate machines, with carriers | Connections opened under load | 0 to 0.05 s | To 0.1 | To 0.2 | To 0.3 | 1 to 1.5 |
| --- | --- | --- | --- | --- | --- | --- |
| On demand | 9,800 | 98/461 | 168/457 | 216/470 | 249/494 | 86/374 |
| Ahead | 0 | 53/93 | 54/83 | 59/140 | 101/295 | 101/349 |

That is one pair of runs. **Both then missed the bound by far,** for carriers only add to the work of one machine. So it shows the cost of the handshakes, and not that the opening holds.

**What it costs.** An idle node of 180 had 6.2 MB of heap against 5.6, and 54 wake-ups a second against 57. Each socket takes 4 kB in the kernel. Keep-alives come to 30 packets a second at a node, and at 1,000 nodes to 170 and 7 MB
(calculated). A machine keeps at most 90,000 such sockets, so 999 nodes on one are not linked.

**That cost me a bug.** Linux sends the keep-alives of links that fell silent together in one batch, and one lost probe ends a link. 60 × 3 on one machine lost 4% of its links every 30 s. Plain sockets do the same: 1,688 of 9,000 ended,
256 with their times spread over 12 s, and none of 180. I did not find where the probes are lost. The times are now spread, and links within one machine send none.

## Carriers

`skein-lab fleet --fault opening --timeline` begins its bookings on an idle cluster. With 35 µs for a packet, 60 shards had a p99 of 27 to 30 in the first tenth of a second and under 22 afterwards. So checking who leads, waking idle shards and
the windows' slow start cost about 10 ms together, once. But with `--tunnel 45us` the busiest leader needs its carriers, as [real ones do](carriers.md):

| 30 shards: the p99 of all bookings in each tenth of a second | Seed 1 | Seed 2 |
| --- | --- | --- |
| An average | 33, 33, 35, 44, 29, 22, 20 | 51, 59, 80, 84, 61, 36, 18 |
| A span that shows a step ends early, and counts alone | 29, 20, 20, 26, 19, 20, 18 | 30, 28, 24, 24, 17, 17, 16 |

In these runs all simulated links were open beforehand. The simulator as committed opens them on demand, which added 0 to 4 ms to the first tenth.

## The heap

[Huge pages](huge-pages.md) were to be 64 MiB ahead of the heap, yet the faults went on. Under `strace`, on a crowded machine, the thread made only 56 pages in 12 s. It asked Linux to collapse each, which first waits for every core:
that took 37 ms, and 12 where there was nothing to collapse. Now it only fills the pages ahead, and collapses those behind when nothing else is due.

An idle node also gave its free memory back after 30 s, and so began each load cold. Now it keeps its pages and finishes making them, **while it is within its `memory` and over half of the machine's is available.**
So an idle node that has once had 48 MiB may hold a few hundred MB more than before. One with a full store is over its `memory`, and gains nothing. On real servers those took under 5,000 faults a second.

## Threads

For 100 ms after a span with a load under 10%, spans have a fifth of their length. A false alarm costs a thread for a second.

| 8 × 3 at 130,000, in turn | The p99 of the first second | Of the first 5 s | Medians from 2 to 5 s | CPU, µs | Faults in the first second |
| --- | --- | --- | --- | --- | --- |
| Neither cure | 84; 62 | 77; 74 | 34 to 36 | 144; 142 | 185,000; 183,000 |
| The heap's | 72; 107 | **127; 98** | 28 to 35 | 136; 139 | 74,000; 90,000 |
| And spans of a quarter and a fifth of their length | 64; 56 | 59; 53 | 27 to 29 | 140; 139 | 77,000; 77,000 |

The last row was a prototype, whose frontends' spans were always short. **The heap's cure lowers the median, and was not shown to lower the p99:** both its runs had bursts between 1 and 4 s, which I did not trace.

Three more rounds, on another machine, had the spans as they are built:

| 8 × 3 at 130,000, in turn | The p99 of the first second | Of the first 5 s | CPU, µs | Faults in the first second, thousands |
| --- | --- | --- | --- | --- |
| Neither cure | 145; 89; 101 | No answer; 80; 656 | 152; 144; 159 | 183; 157; 168 |
| The heap's | 117; 101; 76 | 92; 94; 60 | 138; 140; 139 | 91; 96; 85 |
| **Both** | **47; 80; 41** | 113; 57; 38 | 138; 139; 134 | 78; 85; 67 |

The host withheld some time in the first round and a little in the third, which may be why the runs without a cure fell behind. The 113 is a burst from 3 s on. **Only one of the three kept the bound for its first 5 s.**

## What lost

| Idea | Result |
| --- | --- |
| A least window of 512, in place of 32 | 49/73 and 46/77 in the first two twentieths of a second, against 44/84 and 37/99, and 39/89 and 30/97. One run |
| Pacing as under full pressure until the first reading | 40/75 and 32/84. One run |
| 400 MB of huge pages for every idle node | It gained as much as the cure above, and no more |
| [Reading 64 KiB around a miss](patches/read-around.patch) in a table that is in demand | See below |
| Holding back the scrub and the loading of indexes while lookups miss | See below |

I had expected the windows' slow start to be the first burst, and the table of descriptors to stall the handshakes. That table is already grown at the start. The smart client keeps its links while it is idle, so I left it alone.

## What stands in the way

**Cold pages.** In a rehearsal on 4 × 3 servers of three cores with 20 GB each, only the busiest shard was slow, from 0.1 to 0.45 s, with waits of up to 77. Its leader made 6,600 and 12,800 disk reads a second then, in two runs,
which took up to a core. Most are the wallets themselves. A store that has only just been grown or rebooted cannot know which of its tables those will be.

| One node with 10 GB and a cold cache, at 6,500 a second | Its first tenths of a second | Cores for the reads that wait, in the first second |
| --- | --- | --- |
| As it is | 12/16, 11/15, 9/14; and 9/14, 8/12, 8/13 | 0.55; 0.61 |
| 64 KiB around a miss | 13/23, 11/24, 8/18 | 0.33 |
| No scrub and no indexes meanwhile | 11/18, 10/15, 10/16; and 13/23, 10/15, 8/13 | 0.67; 0.68 |

Wider reads save processor time, but move twice the bytes in just the moment that is short of time. On a crowded machine they began at 483 and 200, against 149 and 123.

**The first tenth on a full machine.** In every run above, the first 0.1 s had a median of 28 to 49, against 25 to 28 later. The busiest leader has little slack at this rate, so what it loses to cold caches and to its first decisions takes it 0.2 s to make up. I did not separate those.
