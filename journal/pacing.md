# Pacing

Status: current, with changes in [The fixed cost of a shard](cheap-rounds.md) and [on 180 servers](hops-on-180-servers.md).

**Problem.** A thread napped for a third of a save, and rounds were three saves apart. But the save was timed on the event loop, so it included that loop's
turn and nap. At 4 × 3 and 58,000 bookings a second the busiest leader's log writer took 1.2 ms, and the leader believed 3.1. The median was mostly such waits.
And whatever saved CPU also shortened the measured save, so the batches shrank and the gain vanished.

## Options

| Signal | Verdict |
| --- | --- |
| The save as the event loop sees it | Measures its own naps |
| Fixed constants | Right for one machine and one load only |
| `/proc/pressure/cpu`, or the thread's `schedstat` | Not built. Linux only, a file to read, and blind to a host that withholds a virtual core |
| **The log writer's own time, and how late timers fire** | Chosen. Both are measured anyway, and waiting inflates neither |

The rule is in `protocol/src/time/pacing.rs`. Timeouts still follow the save as the loop sees it, since that is what an answer waits for.

## Followers in turn

At 20 × 3 and 20,000 a second, followers took 165 of 450 µs in their event loops and log writers, for 4.2 wake-ups a booking. On these virtual machines a wake-up costs 20 to 40 µs, and a follower has four or five for
each round. An earlier design let one follower [stand by](packets.md) for 20 ms, which lengthened the tail. Now the followers take alternate rounds, so a stalled one costs one round. That is only done
where nodes share a crowded machine. Elsewhere a follower's work costs the others nothing. A read index goes in the round's packet, and one that several reads share rests as a round does.

12 × 3 at 15,000 a second for 8 s, all three at the same time on a machine shared with compilers, twice:

| | CPU, µs | Median, ms |
| --- | --- | --- |
| Before | 381, 385 | 25.9, 25.9 |
| Read indexes in the rounds' packets | 377, 377 | 23.6, 24.4 |
| And followers in turn | 343, 346 | 24.4, 24.7 |

## The constants

On a quiet 32-core virtual machine with one disk, one run of 5 s each. The delay was then a tenth of a commit plus four times the lateness over 100 µs, and a round four delays. Times are in ms.

| Shards, rate | Change | Write; lateness; delay | Median | CPU, µs |
| --- | --- | --- | --- | --- |
| 8, 30,000 | | 0.7; 0.07; 0.30 | 15.5 | 377 |
| 8, 100,000 | | 1.3; 0.11; 0.44 | 22.7, 20.7 | 181, 173 |
| | Half the roomy delay | 0.9; 0.09; 0.21 | 18.4 | 187 |
| | A round every write, not every third | 1.2; 0.10; 0.38 | 20.5 | 190 |
| | Eight delays to a round | 1.0; 0.08; 0.35 | 19.9 | 162 |
| 8, 150,000 (too much for the busiest shard) | | 1.2; 0.11; 0.44 and 1.5; 0.16; 0.62 | 29.8, 28.8 | 150, 151 |
| | Lateness counts from 30 µs | 1.6; 0.15; 0.86 | 29.2 | 141 |
| | Followers always take turns | 1.2; 0.13; 0.48 | 25.6 | 147 |
| 60, 80,000 | | 2.7; 0.38; 1.44 | 48.0 | 304 |
| | Ten times the lateness over 30 µs | 3.1; 0.30; 2.0 | 45.0 | 298 |
| | Eight delays to a round | 2.7; 0.35; 1.40 | 39.4 | 290 |
| 60, 130,000 (too much) | | 2.6; 0.42; 1.50 | 97,000 commit | 247 |
| | Eight delays to a round | 1.4; 0.38; 1.47 | 117,000 commit | 202 |
| | Followers never take turns | 3.0; 0.27; 1.01 | 88,000 commit | 282 |

So a round is now eight delays, the delay is at most 1.5 ms, and followers that share a machine always take turns. They also share its disk, and fewer syncs make each one quicker.

- **I expected shorter rounds to buy a better median.** They did not: the shared disk slows down by as much.
- **I expected lateness to be near zero on a machine with idle cores, and milliseconds on a full one.** It goes from 0.07 to 0.4. An idle virtual core is slow to wake, and the scheduler lets a thread that has slept pass those that have not. At 60 shards it was the generator that starved.
- **The fixed costs are large.** From 30,000 to 100,000 a second, each further booking cost 85 µs, which leaves about one core for each shard that only pays for turns and rounds. Halving the delay gains about 2 ms and costs up to a tenth more CPU. A median of 14 ms and 70 µs cannot both be had by pacing.
- **Framing and clocks are not worth more work.** In the busiest leader's profile, all encoding, decoding and checksums of frames took about 2%, and reading clocks 0.4%. Waking other threads took 8%, and going to sleep 3.5%. A follower's loop spends 28% on those two.

### With the final constants

The same kind of machine, at 90d3c95d, with runs of 6 s. [This patch](patches/pacing-knobs.patch) makes the constants variable. All audits were clean.

| Shards, rate | Change | Median | Cross-shard p99 | CPU, µs |
| --- | --- | --- | --- | --- |
| 8, 30,000 | | 15.4 | 22.5 | 348 |
| 8, 100,000 | | 18.9 | 35.8 | 153 |
| | Followers never take turns | 19.4 | 38.0 | 161 |
| | Twice the lateness, not six times | 19.7 | 31.3 | 156 |
| | Half the delay, no lateness, a round of four delays or two writes | 17.4 | 30.0 | 191 |
| | For 15 to 21 s, with a paused leader; a killed one; a paused follower | 18.9; 18.8; 19.0 | 38.7; 39.6; 33.0 | 166; 160; 164 |
| 8, 140,000 | | 23.2, 23.2 | 707, no answer | 144, 142 |
| | Twice the lateness | 21.5 | 45.0 | 136 |
| 60, 60,000 | | 29.0 | 131 | 387 |
| 60, 90,000 | | 31.9 | 180 | 269 |
| | A delay of at most 1 ms; 0.7 ms and twelve to a round | 34.2; 35.7 | 210; 206 | 275; 280 |

The run that held 140,000 is a single one at the edge of the busiest leader's capacity, so I did not follow it. Counting lateness only from 100 µs, and eight times, is the next thing to try.
At 60 shards the generator was 18 to 57 ms late at its p99, and syncs took 2.3 to 3.6 ms.

**Not built:** holding the injected delay at the receiver, which would halve a follower's wake-ups but only in the benchmark; and log writes from the event loop through io_uring.

## Needless transfers

[A leader gives way](starved-leaders.md) if its saves take twice as long as a follower's. That was timed on the event loop too, so a leader that was merely busy seemed starved. Its own turns and naps are now subtracted.
At 4 × 3 and 35,000 a second for 20 s, with `one_machine` off and compilers on the same machine, the two rules side by side made 8 and 3 such transfers. That is one run. It has not been tried on separate machines, where the remaining transfers should still pay.

## A model review

It found nothing in followers' turns or in read indexes that travel with a round. By reading: a read waits for the number after the last that was sent, and a commit still counts only acks, which follow a sync.
On 3 × 3 processes whose followers took turns, about 9,000 reads of a hot counter, at all nodes, never went back while leaders were killed, paused and cut off. No power cut was staged.
