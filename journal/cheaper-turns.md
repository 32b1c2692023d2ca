# Fewer hand-overs between threads, and what else did not make a turn cheaper

Status: current.

**Problem.** After [longer turns](pacing-by-load.md) and [cheaper appliers](cheaper-appliers.md), a booking still took 120 µs at 8 × 3, where a bare server with the same I/O takes 27. The aim was to take 30 µs off beside
the pacing and the compiler's profile.

**That is missed.** The appliers gave 11, the log writers 0.8, and fewer threads 3 to 7.5 where a leader fits on one. All that I found beyond those is paid for in waits or in bytes.

Figures are the servers' µs for a booking, from a release build without a profile on 32 quiet cores. Turns were fixed at 0.7 ms, followers' at about 1, and rounds at 5.6. The variants took turns within each of three runs, and
all audits were clean. A phase repeats within about 2 µs. Four of those nine runs missed the bound, with 0.2 to 2.8 cores withheld by the host.

## Frontends stay with the loop for longer

A node's frontends [start on the event loop's thread](shared-frontend-threads.md). They left it at 60% of a core, and came back only after a second in which no span of 20 ms had 50%. So every leader of a loaded cluster ran on two
threads. It slept twice for each turn, and each request crossed between cores twice and waited for the other thread's nap.

They now leave at 85%, and come back once both threads have *averaged* under 75% for a second. A rule that asks every span would seldom let them return, since any checkpoint fills one.

| 8 × 3 at 90,000 a second | CPU | Median, ms | A typical tenth of a second's p99, ms |
| --- | --- | --- | --- |
| Leaving at 60% | 166.0; 150.2; 138.6 | 24.2; 21.8; 21.1 | 37.4; 31.7; 29.7 |
| **At 85%** | **162.8; 142.7; 133.0** | **23.7; 20.8; 20.0** | 38.8; 31.0; 29.6 |

To fit into a phase, the mean was over a quarter of a second here. The host withheld 2.8 cores from the first run.

At 120,000 such a build's leaders take 85% or more, so they stay apart and **nothing is gained**: limits of 80 and 75% made no difference there. Limits of 92 and 95% saved 2.4 to 6.5, with no slack left. The compiler's profile
should bring those leaders to about 68% (calculated). I did not measure the two together, nor stock clients or scripts, whose frontends now also split later.

## The log writer

Each save made and freed a Zstandard context, as the default that it left in place of its buffers. It also grew one buffer from nothing, and filled another before use. Without those, the three log writers went from
13.1, 12.2 and 12.2 µs to 12.1, 11.4 and 11.4. The frames are the same.

**Compressing a block once was again not built.** On 598 real frames, a booking has 627 bytes of log, of which about 180 are random:

| Zstandard | ns on each replica | Bytes |
| --- | --- | --- |
| **Level −1, as it is** | 1,390 | 301 |
| With matches of 6 bytes or more, and a table of 2^10 | 950 | 313 |
| Level −3 | 1,080 | 328 |
| Level −5 | 1,010 | 345 |

So two of three compressions are 2.8 µs, less what followers would spend on unpacking. For that the loop would have to compress before it sends, which adds a quarter to the busiest one's 5.5 µs. Or every commit would wait for
the log writer's thread and a further turn. The quicker settings save about 1.3 µs, and write 4% more log.

## Witnesses cost turns, and turns are waits

A follower answers `WITNESS` without a turn of its replica, so the answer itself is nearly free. But questions keep it waking every millisecond, where its rounds alone would wake it three times in 5.6 ms. A turn of a follower costs about
50 µs, and one of a leader's threads 75, of which the sleep is 26. So turns are about 23 µs of a booking (calculated), and the only way that I found to have fewer is to wait longer:

| At 120,000 | Saves | Adds to the median, ms |
| --- | --- | --- |
| Followers' turns of 2 ms | 4 to 6 | 3.2 to 4.2 |
| Leaders' turns of 1 ms | 4.5 to 8 | 1.5 |

The median is at its bound of 21 already, so I took neither.

## What gained nothing

| Idea | Result |
| --- | --- |
| A nap runs on to a timer that is due just after it, to save a second sleep ([patch](patches/naps-to-timers.patch)) | −1.0, −2.1, −0.4: within the noise. I had expected 3 to 6. |
| No `epoll_wait` for a worker that only has mail or a timer (the same patch) | None |
| CUBIC in place of the machine's BBR, on the nodes' sockets | +2.7, −1.4, +1.4 |
| The allocator prefetches two lines of the next block, or none | None |
| Frontends fetch without prefetching first | None |
| Frontends leave all lookups to the loop | −0.4 to −4, but the busiest loop takes 1.2 more, which is a fifth |
| The same only while they share its thread | −0.5, −1.1, −0.7: within the noise |
| Appliers wake for 48 deliveries, so that the overlay is smaller | +2.2 to +3.9 in the appliers, and nothing in the loops |

## What stands in the way

| At 120,000, in the quietest run | µs |
| --- | --- |
| The busiest leader: loop, frontends and links | 14.8 |
| The seven other leaders | 50.3 |
| Followers' loops | 14.2 |
| Appliers | 17.7 |
| Log writers | 11.1 |
| Flushes, and the rest | 11.6 |

The same code costs the busiest leader 48 µs for each of its own bookings, and the others 73, since their turns have only eight. In a leader's profile the largest items are `memmove` at 7% and the allocator at 5%, spread over dozens
of callers, none above 0.5 µs. Both are where cache misses show: a request touches about 400 lines, and is in flight for longer than they stay cached. Smaller records would help everywhere a little, and no one of them is worth a measurement.
