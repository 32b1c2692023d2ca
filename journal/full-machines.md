# 200,000 a second on one machine

Status: current.

**Problem.** 160,000 bookings a second held for 60 s in one run of three, at 111 to 118 µs. The aim was 200,000, which seemed to need 95 µs or less.

All figures are from 32 virtual EPYC cores that include the generator, with 1 ms links and a release build, on 2872b213 and the changes named. Waits are in ms. Every audit was clean. Each run was made once, unless it says otherwise.

## Where the CPU goes

| µs for a booking, 8 × 3 | Before, at 180,000 for 12 s | After, at 200,000 for 30 s | Its limit |
| --- | --- | --- | --- |
| The busiest leader's loop, frontends and links | 12.1 | 11.6 | |
| The seven other leaders' | 44.5 | 35.8 | |
| Followers' loops | 12.7 | 7.6 | |
| Appliers | 17.4 | 11.8 | |
| Log writers | 11.5 | 10.9 | 4.2 for compressing alone |
| Flushes, and the rest | 10 | 12 | |
| **The servers** | **108** | **90** | About 27, for a bare server with the same I/O |
| The generator | 19.5 | 16.8 | 10, against a stand-in |

The higher rate probably accounts for about 5 of those 18. A profile of a crowded machine put 24% in the kernel, 16% in the store, 13% in the protocol, 9% in copying, 8% in allocating and 6% in compressing.
No caller of `memmove` or of the allocator had 0.4% of the whole. The time goes to cache misses everywhere, so I looked for causes that they share.

| Change | Gain alone, µs |
| --- | --- |
| [Huge pages](huge-pages.md) | 6 to 8 |
| [The row cache takes written rows](warm-row-cache.md) | 11.5 in a run's first 13 s |
| Fewer witnesses on a full machine, below | 3.5, and 2.5 of the generator's |
| The generator's task for a booking had room for itself twice | Not measured alone; under 1 |

## Witnesses

[Witnesses](two-delay-reads.md) keep followers and clients waking, and spread the commits evenly over the leaders' turns. Without them reads are answered in bunches, which is slower and cheaper.
The tail is on the busiest shard, and the others have time to spare. So where several shards share a machine that is 71% busy, only leaders whose loops are near their limit ask for witnesses. The others ask again below 58%.

| 10 × 3 at 185,000, in phases of one run | CPU | Busy cores | Median | Typical p99 |
| --- | --- | --- | --- | --- |
| All have witnesses | 101 | 23.7 | 27.2 | 45 |
| None | −5.5 ± 1.5 | 21.6 | 29.1 | 45 |
| Only the busiest | −4.8 ± 0.8 | 21.8 | 26.9 | 40 |
| None, with rounds of 4 ms | −0.6 ± 0.9 | 22.2 | 28.4 | 43 |
| All, and no leader lends its links | −1.1 ± 1.1 | 23.4 | 24.9 | 41 |
| All, and threads beside the loop nap for 0.3 ms | +1.9 ± 1.8 | 23.8 | 24.7 | 43 |
| All, with turns of 1 ms and rounds of 4.5 | −0.1 ± 1.5 | 23.4 | 24.6 | 41 |

The first phase follows the warm-up, and its waits are probably 2 ms too long. In two pairs of 13 s at 200,000, the rule took 99 and 98 µs against 102 twice, and the generator 17.5 against 20.
The medians were 30.0 and 44.2 (with 3 cores withheld) against 28.5 and 26.0. **So it frees cores and lengthens the median, and no run shows that it makes a rate hold.** I kept it for the slack.

## Overload

Of 400,000 offered for 30 s, 8 × 3 committed 222,600 a second, with no election. That is 116% of the 192,000 that commit at 200,000. No rule was changed. The 87% [of before](bursts.md#overload) was of a stale profile on a slower host.

## The limiters

Each was switched off in turn, under the simulator's 68 tests of load, backlogs, surges, floods, fairness and doubts. None can go without a loss that a test shows.

| Switched off | Tests that fail | Such as |
| --- | --- | --- |
| Shards' windows | 5 | A shard that has slowed is sent less |
| Their spare room for resends | 1 | New requests pass a backlog of resends |
| Their saturation, which pauses admission | 1 | A flood waits in admission |
| Keys' windows | 7 | A fixed crowd is not refused |
| Quotas | 1, before the run was cut short | A crowd for a stalled shard leaves room |
| The throttle | 3, likewise | A flood of the largest reads delays nobody for long |
| Shedding | 5 | A burst on one key leaves a short queue |

I did not do that for connection permits, admission's short queues, expiry debt or disk room. The last three have mutants that take them away, and that directed tests catch.
Of the old tunings I tried only the link thread, above. It gains nothing at 10 shards, but its purpose is the busiest of 8. The avoidance of interrupts, the magazines and the warming were not measured again. So nothing was deleted.

## What gained nothing

| Idea | Result |
| --- | --- |
| Rounds of 3 or 4 ms at 195,000 | 6 to 8 µs more, and the queues grew. At 185,000, rounds of 4 ms had cost 4.7 µs for 2 ms less at the median. |
| Turns of 1.5 ms | 6.8 µs less, and 4 ms more |
| 12 shards, whose nodes outnumber the cores and so have no witnesses | 108 µs and a median of 32, with joined pages |

## What is left

- A run's first seconds still miss the bound: a third of a second at once, and more from about 1 s on. I take those for threads that have yet to spread out, and for the first flushes.
- 0.25% of the bookings meet a new fare and begin again. Nearly all of those take over 50 ms, which uses a quarter to a third of the 1% that may.
- Stock clients take 148 µs, and their generator 54. About half of that is the kernel's, for four packets a booking.
