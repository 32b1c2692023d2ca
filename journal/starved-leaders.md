# Leaders on starved machines

Status: partly replaced by [one policy for leadership transfers](leadership-policy.md) and [pacing](pacing.md).

**Problem.** On [separate machines](separate-machines.md), 60 × 3 carried 150,000 bookings a second with a p99 of 53 to 65 ms.
The tail followed whichever machine its host gave least processor time.

**Where it stands.** With the changes below, the p99 is typically little more than half of what the old code has on the same machines a minute or two
apart. 10 × 3 on 30 two-core machines held in four runs of seven. 60 × 3 **did not hold** in any of five, on hosts that withheld
six times as much as before. Nothing helps when all three of a shard's machines are starved, or a generator's is.

All machines were virtual, on hosts shared with strangers, whose load changed by the minute. Runs are of 60 s and all audits were
clean. Waits are in milliseconds. A round trip takes about 2.

## Where a slow booking's time goes

10 × 3 at 25,000 a second, which gives the busiest shard its share of the target. The bookings over 50 ms had on average begun 0.7 ms
late, and then waited 31 ms for their read and 31 for their transaction. Only 13% had started again over the fare. So there is no
slow stage. Everything is slow at one leader, for 5 to 30 s at a time.

What could tell a leader so? For each shard and second, here is how three measures correlate with the median wait:

| Steal time | Lateness of a timer | The time of a save, as the protocol sees it |
| --- | --- | --- |
| 0.87 | 0.83 | 0.92 |

The last is also free, portable, and can be simulated. It has the disk and several wake-ups in it.

| The leader's saves take | under 0.8 | 1 to 1.25 | 1.5 to 2 | 2 to 3 | more |
| --- | --- | --- | --- | --- | --- |
| seconds | 244 | 82 | 61 | 36 | 7 |
| the shard's median, p99 | 10.5, 17 | 15.4, 28 | 20.0, 35 | 27.4, 50 | 37.4, 66 |
| the quicker follower's saves | 0.36 | 0.44 | 0.53 | 0.67 | 0.70 |

## Giving way

Each ack says how long its sender's saves take. A leader whose own have taken twice as long, and 1 ms more, for 300 ms hands over
(`819c86c`). The lead goes home only to a replica that has been about as quick for 30 s.

The difficulty is that leading itself makes saves slower, by 1.8 times here, and by far more under overload. So a replica that has given way
must not look good merely because it now has less to do. Three forms of memory were tried, in this order:

1. *For 30 s it reports how slow it was at the end.* That kept out a replica whose machine had long recovered: the busiest shard's
   leader stayed at 2 to 3 ms for six seconds beside two followers under 0.8.
2. *It reports the best that it did as leader.* The same happened whenever it had been starved for all of a short term.
3. *It adds what leading cost it*: its best as leader, less what it had as follower just before. This was kept.

Other things that I got wrong:

- **At first the rule was on wherever replicas were on different hosts.** With four nodes on each two-core machine they starved each
  other, and all four leaders ended up on one machine. It is now on only for a node with two cores to itself, so never in a
  cluster on one machine.
- **A leader handed over while a follower copied its snapshot.** Its successor had not kept the log, and the follower had to begin again.
  A lender now stays. The same could have happened when the lead went home.
- **The quickest follower may be one that has nothing to save**, because it lags. It hid the other, until a planted bug went uncaught.

A shard that is overloaded still moves its lead a few times a minute, at about 20 ms each.

## Rounds

These settings were changed every two seconds within one run, so that each met the same hosts. No leader gave way.

| Followers that get each round | Rounds at most every | Votes with summaries | median | p90 | p99 | frames a second from a leader |
| --- | --- | --- | --- | --- | --- | --- |
| one | 4 ms | no | 17.0 | 30.5 | 47.9 | 4,830 |
| one | 4 ms | yes | 16.6 | 30.0 | 47.5 | 3,330 |
| both | 4 ms | yes | 16.9 | 29.4 | 48.2 | 3,560 |
| both | 2 ms | yes | 15.4 | 24.7 | 43.1 | 3,610 |
| both | 1 ms | yes | 14.4 | 24.5 | 40.2 | 3,950 |
| both, and no naps | 1 ms | yes | 13.1 | 22.6 | 46.6 | 4,320 |

In a later run on worse hosts, at 1 ms, one follower gave a p99 of 50.6 and both 43.6. So a node with cores of its own takes the fifth
row. Naps stay, since leaving them out helped the tail in one run of three. At 60 × 3 on badly starved hosts, 1, 2 and 4 ms made no clear difference.

## Three packets instead of five

Between two busy leaders, a booking took five: part and proposal, proposal and vote, a vote, and two summaries of acks. The delegate
can conclude nothing without the other shard's summary, so that shard's proposal and vote now wait for it. The delegate's own summary
waits for its vote (`27c1206`). The client waits no longer, and the other shard keeps its keys for about one delay more.

That saves 31% of a leader's frames above. On one machine of 8 cores, 24 × 3 at 10,000 a second sent 8 to 21% fewer in six pairs of runs. I had
expected that to show in the CPU for each booking, and it **did not**: in nine more pairs, before and after all these changes, the medians were 543
and 533 µs, and the waits were too noisy to rank. Those machines were saturated.

## Results

10 × 3 on 30 two-core machines at 25,000 a second, in the order run. The first four had earlier forms of the memory, and the second and fourth
also changed their settings as above.

| Code | Fault | median | p99 | cross-shard | elections | held |
| --- | --- | --- | --- | --- | --- | --- |
| new | | 13.6 | 42.7 | 45.8 | 17 | yes |
| new | | 12.4 | 35.0 | 37.6 | 9 | yes |
| new | kill | 15.7 | 50.9 | 54.8 | 31 | no: one shard had three starved machines |
| new | | 17.5 | 50.3 | 54.0 | 20 | no |
| old (`dcf2605`) | | 26.8 | 79.2 | 86.8 | 0 | no |
| new (`f040f09`) | | 15.3 | 45.8 | 49.6 | 14 | yes |
| new, never giving way | | 24.2 | 100.9 | 110.3 | 0 | no |
| new | kill | 21.3 | 72.8 | 77.7 | 27 | no; commits again after 89 |
| old | | 27.4 | 104.8 | 115.5 | 0 | no |
| new | pause | 14.7 | 45.6 | 50.2 | 14 | yes: bystanders 46.1 and 49.4; commits again after 174 |
| new, never giving way | | 20.2 | 94.0 | 104.0 | 0 | no |

So nearly all of the gain is from giving way. The price is CPU: 340 µs for each booking instead of 260.

60 × 3 on 45 eight-core machines at 150,000 a second, with 40 million riders (`ee23c25`). In the first run the typical machine lost 1.3 cores as
steal time, where it had lost 0.2 in the earlier runs. Each run committed 144,000 a second and answered every booking.

| Code | Generators | median | p99 | cross-shard | generators late, p99 | handovers |
| --- | --- | --- | --- | --- | --- | --- |
| new | 4, three of them starved | 32.4 | 133 | 144 | 12.8 | 120 |
| old | the 4 least starved | 30.4 | 120 | 134 | 3.1 | |
| new | the same | 24.6 | 67 | 78 | 2.3 | 163 |
| new, with a kill and 60 GB of archive | the same | 29.1 | 99 | 107 | 9.9 | 168 |
| new, with changing settings | the same | 28.7 | 104 | 114 | 11.2 | 156 |
| new | 16, twelve of them on servers | 25.2 | 75 | 85 | 2.9 | 176 |
