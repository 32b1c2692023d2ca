# 200,000 a second on one machine

Status: current. [A later entry](first-seconds.md) has 185,000 at 10 × 3.

**Problem.** 160,000 bookings a second held for 60 s in one run of three, at 111 to 118 µs. The aim was 200,000, which seemed to need 95 µs or less.

**200,000 is missed,** in three runs of three, although a booking now takes 93 to 95 µs there. 160,000 held in [three runs of three](#the-final-runs), of which one had a kill and one a pause.

All figures are from 32 virtual EPYC cores that include the generator, with 1 ms links and a release build, on 2872b213 and the changes named, but for the final runs. Waits are in ms. Every audit was clean. Each run was made once, unless it says otherwise.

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

## The final runs

One machine ran 0.3.0 (39fd952c) and d414b59f in turn, three times. The latter's profile was recorded there by `scripts/train-profile`, so it is not the committed one. The machine had also touched 42 GB of memory beforehand.
Each is `scripts/measure` on 8 × 3. A cell lists the rounds in order. The host withheld 70, 64 and 319 s of processor time from the new build's rounds of 220 s, and 9, 0 and 5 from the old one's of 22 s.

| Build | Offered | Committed | Median | Cross-shard p99 | CPU, µs | Held |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 120,000 for 12 s | 115,118 | 20.3, 17.4, 19.7 | 44.7, 30.4, 37.3 | 164, 169, 163 | always |
| d414b59f | 120,000 for 12 s | 115,118 | 20.7, 17.1, 17.2 | 41.3, 29.9, 31.0 | 112, 102, 103 | always |
| | 160,000 for 60 s | 153,697 | 21.8 | 44.9 | 101 | yes |
| | The same with a killed leader | 153,697 | 21.0 | 43.4 | 95 | yes |
| | The same with a paused one | 153,697 | 22.0 | 48.5 | 102 | yes |
| | 200,000 for 60 s | 186,499; 190,380; 185,815 | 28.4, 31.5, 44.7 | no answer, 747, no answer | 95, 94, 93 | **never** |
| | 128,000 for 12 s, as a script | 122,792 | 15.6 | 32.2 | 120 | yes |
| | 128,000 for 12 s, stock clients | | | | | **no** |

- After the kill the bystanders' p99 was 29 and the affected's 108. After the pause they were 30 and 151, and after the resumption 35 and 41.
- **At 120,000 nothing was gained:** [4cd2d9ab](figures-at-level-4.md) took 103 to 112 in runs of 10 s, on another machine. I did not find out why. At 160,000 it had taken 111 to 118.
- The stock clients had over 90% of their bookings late. That run then broke down for want of open files, and has no audit. An earlier one at 120,000 had a median of 36 and a p99 of 230.
- One client's `SET` took 5.22, 4.88 and 4.97 ms at the median, against 5.15, 4.87 and 4.98 in 0.3.0. Its `GET` took 4.60, 4.52 and 4.52, against 4.63, 4.50 and 4.50.
- `scripts/bytes-written --shards 2 --rate 50000 --duration 12s` gave 2,667 bytes a booking, once. 0.3.0 gave 2,525 to 2,536, but on another machine with a busy host, whose larger batches need less padding. So growth of 5% is not ruled out.
- The only other run of 60 s at 200,000 with all three changes was on 10 × 3, with 4.3 cores withheld. It committed 178,000. Sixty shards and the other databases were not measured.

## What is left

- A run's first seconds still miss the bound: a third of a second at once, and more from about 1 s on. I take those for threads that have yet to spread out, and for the first flushes.
- 0.25% of the bookings meet a new fare and begin again. Nearly all of those take over 50 ms, which uses a quarter to a third of the 1% that may.
- Stock clients take 148 µs, and their generator 54. About half of that is the kernel's, for four packets a booking.
