# Choosing leaders by what their hosts withhold

Status: current. It continues [Leaders on starved machines](starved-leaders.md).

**Problem.** On 180 two-core servers at 157,000 bookings a second, leaders changed 110 to 200 times a minute with no fault, and the aim was to stop that. In the same runs, a fifth of the slowest bookings met
leaders that did *not* move: one stayed for 14 s on a host that withheld 0.5 to 1 core, beside a follower whose host withheld 0.05.

**Result.** A replica now counts its machine's steal, from `/proc/stat`, as part of its save time. Leaders spent a fifth as many seconds on a bad host beside a good one. **But they move more often, not less,
and no gain shows in the waits themselves.** Transfers turned out to be cheap, and staying dear.

Steal is in ms a second, of two cores. A booking is slow if it takes over 50 ms. The busiest shard is left out throughout.

## What staying costs, and what a transfer costs

From two runs of 60 s, for each shard and second with no change of leader:

| The leader's steal | Seconds | Median wait | Slow |
| --- | --- | --- | --- |
| under 100 | 3,839 | 17 to 18 | 2.7% |
| 100 to 200 | 2,120 | 19 to 21 | 3.0 to 3.8% |
| 200 to 300 | 375 | 21 to 23 | 4.1 to 5.2% |
| 300 to 400 | 98 | 25 to 29 | 6 to 10% |
| 500 to 600 | 20 | 34 to 39 | 21 to 27% |
| over 700 | 13 | 62 | 64% |

A transfer makes about a fifth more of its shard's bookings slow, for 75 to 100 ms. That is as much as 2% for one second. So it pays within about a second from a steal of 250, and within a tenth of one from 550.
The shard's slow share was 8 to 16% in the second before a transfer, and 5 to 7% in the second after it; in the other run, 4 to 5% and 3%.

Steal suits the choice, because it lasts and hardly depends on the role. Two seconds later a leader's was about the same. A follower with 0 to 50 had 80 as leader, and one with 300 had 310.
Saves see a bad host only weakly: a tenth of a second's mean was under 2.5 ms on 99% of followers' readings, in a fleet where a tenth of them had a steal of 480. The rule asks for twice the best follower's time, with its surcharge.

## Options, replayed on the recorded steal

The cost is the slow share that the leader's steal adds, by a cubic fit to the table, plus that of the transfers. The record has whole seconds, so a replay sees too little noise.

| Rule | Transfers a minute | Cost, % of a shard's bookings |
| --- | --- | --- |
| Never move | 0 | 6.05 |
| Save times, as it ran | 165 | 0.90 |
| Steal: 130 counts as 1 ms, averaged over 0.5 s | 152 | 0.47 |
| **200 counts as 1 ms, over 0.5 s (chosen)** | 84 | 0.52 |
| The same over 1 s; 2 s | 77; 67 | 0.59; 0.72 |
| 250, over 0.5 s | 72 | 0.62 |
| Always on the calmest machine, with free transfers | | 0.18 |

On the later runs' record, 400 gave 38 transfers a minute and cost 0.77, where 200 cost 0.42. **So ten transfers a minute is the wrong aim on such hosts.**

## On the servers

The even shards had the new rule and the odd ones the old, in two runs with clean audits.

| | New | Old |
| --- | --- | --- |
| Changes of leader | 59; 79 | 39; 42 |
| Seconds with a steal over 250 at the leader | 43; 67 | 87; 109 |
| Seconds over 400 while a follower had under 150 | 3; 4 | 17; 18 |
| Cost by the fit, % | 0.45; 0.57 | 0.70; 0.63 |
| Slow bookings, % | 2.53; 2.85 | 2.39; 2.61 |

The last row is the one that matters, and it is slightly worse. Two starved generators made over half of the slowest bookings in the second run, every cross-shard booking counts for two or three shards, and the calmest machine
of an even shard was a little worse than that of an odd one. So these runs cannot resolve 0.2%. The rule is kept for the third row, which is the case that lost the earlier run.

**Wrong guesses.** I expected the transfers to halve, as in the replay. And I expected a leader's saves to be long because of its own traffic: at half size they took 0.74 ms, against a follower's 0.56.

## A trial by coin

Those runs could not show that a transfer pays, since a leader gives way just when things are at their worst. So in [a later run](bare-acks.md#on-real-servers) on very noisy hosts, a coin decided whether each transfer that was due
was made, or withheld for 2.5 s. A cell has the share of the shard's cross-shard bookings that were slow.

| The leader's steal | The transfer | Cases | The second before | The 2.5 s after | Change, with its standard error |
| --- | --- | --- | --- | --- | --- |
| 300 or more | Made | 29 | 32% | 20% | **−12.6 ± 4.2** |
| | Withheld | 37 | 29% | 28% | −1.2 ± 2.2 |
| Less | Made | 21 | 21% | 16% | −4.6 ± 3.5 |
| | Withheld | 23 | 15% | 15% | +0.7 ± 2.4 |

**Transfers pay, and most where the steal is high, so the choice by steal stays.** At less steal the gain is within the noise. A transfer makes about 11 in 100 more slow for 0.1 s, which it has earned back a quarter of a second later.
Only 3% of the slowest 1% lay near one. Far more were at leaders that [should have moved and did not](bugs/leader-stays-on-the-worst-host.md).

## What is left

- A transfer's 75 to 100 ms of slow bookings, where the simulator counts two or three message delays. Half of that window lies before the election, at a leader that is slow anyway. [Most of the rest was the client's](quick-transfers.md).
- A machine that reports no steal is judged by its saves alone, as before.
