# Hops, batches and leaders on 180 servers

Status: a record of measurements.

**Problem.** At 32a0366c, 180 two-core servers took 157,000 bookings a second with a median of 24 and a cross-shard p99 of 118. The leaders' machines were 11% busy.
Waits are in ms, and CPU is the servers' µs for a booking.

## Estimates

Each idea first got [a switch](patches/hop-knobs.patch) and a run of `skein-lab fleet --shards 8 --duration 3s --sync 1000us`, seeds 0 to 2. All rows but the first have [witnesses](two-delay-reads.md).

| | Cross-shard p99 | Packets for a booking |
| --- | --- | --- |
| As it was | 38.3, 57.5, 53.2 | 2.3, 1.6, 2.0 |
| Witnesses | 30.0, 44.0, 41.8 | 1.9, 1.4, 1.7 |
| Fares never change, as a bound on any cure for them | 28.8, 42.8, 40.9 | 1.9, 1.4, 1.7 |
| Followers' acks go straight to whoever waits | 28.8, 41.0, 39.7 | **3.8, 2.7, 3.3** |
| Pacing ignores lateness | 24.9, 34.8, 32.5 | 2.1, 1.9, 2.0 |
| That, and shorter rests | 24.6, 34.7, 32.7 | 2.4, 2.1, 2.3 |
| That, with no rests and no naps | 25.0, 34.1, 32.3 | 3.2, 2.7, 3.0 |
| **Lateness counts as far as the node's own load explains it** (built) | 24.7, 35.9, 33.6 | 2.1, 1.7, 1.9 |
| The same by itself, without witnesses | 30.2, 43.5, 39.3 | 2.5, 2.0, 2.3 |

## On the real servers

One binary, runs of 25 s in this order, with 4 million riders and twelve generators. `Batch` is the mean wait of a commit of one shard for its round.

| | Median | Cross-shard p99 | `Batch` | CPU | Packets | % over 50 at the best generator, and the worst |
| --- | --- | --- | --- | --- | --- | --- |
| Witnesses, lateness ignored | 19.7 | 171 | 0.4 | 412 | 2.5 | 0.9, 45 |
| As it was | 23.7 | 119 | 2.0 | 323 | 2.3 | 1.0, 42 |
| Witnesses, lateness ignored, shorter rests | 18.4 | 112 | 0.2 | 424 | 2.6 | 0.9, 15 |
| Witnesses, lateness ignored, direct acks | **45.2** | 618; 0.8% unanswered | 0.5 | 343 | 4.2 | 15, 92 |
| Lateness ignored | 24.1 | 171 | 0.4 | 395 | 2.8 | 1.2, 76 |
| Witnesses, lateness ignored | 21.6 | 246 | 0.4 | 409 | 2.5 | 0.8, 90 |
| As it was | 26.4 | 248 | 2.1 | 318 | 2.2 | 1.4, 68 |

The first run failed its audit, because our script wiped the nodes while that was reading. The others were clean.

- **The median fell by a fifth, and the p99 did not move,** where the model had promised a third off it. It follows the worst generator, whose host withheld up to half of its time. The model has no such generators.
- **Packets are dearer than in the model.** With 70% more of them every hop took twice as long. So busy leaders keep their summaries.
- Ignoring lateness altogether cost 22% of CPU, and by itself did not show in the median. So it still counts in proportion to the event loop's load, and fully from 60%. A cluster near its limit then batches as before.

## The best machine sat out

The busiest shard had up to half of all slow commits. One of its machines had 1 to 7% of steal, and the others 15 to 42%. In each of the four runs that I looked at, the good one gave way during the bulk load or just after,
and never led again. Its [surcharge](leadership-policy.md) barred it for 30 s, as if leading had made it slow.

| Option | Verdict |
| --- | --- |
| A first cooldown of a few seconds | Not built. Where leading does make replicas slow, the lead would go round once more |
| A surcharge that shrinks with the load | Not built. By calculation the bulk load wrote only twice as much as that shard's bookings |
| **A first surcharge counts only as far as the present leader has one too** | Chosen. An ack carries it apart from the save time |

The first form let the lead go round: a leader that had been quick for its first second took itself for proof that leading is harmless. That proof now takes 256 saves, not 128.

Skein's client used to notice a transfer only at its next check, up to 50 ms later. It now checks as soon as a witness gives up its term. Neither change has been measured by itself.

## On a second cluster

It had 24 generators and quieter hosts. These runs are of f1ff4be3, which has all of the above.

| | Median | Cross-shard p99 | CPU |
| --- | --- | --- | --- |
| As built | 11.8, 11.2 | 69, 68 | 378, 357 |
| With the old pacing | 12.0 | 57 | 338 |
| With that, and no witnesses | 16.3 | 70 | 313 |
| As built, with summaries for every round | 11.5 | 62 | 360 |
| As built, with TCP's CUBIC in place of BBR | 12.3, 11.0 | 59, 49.5 | 354, 355 |
| Leaders that give way at 1.5 times a follower's save time, and four times as soon | 12.8, 10.9 | 76, 72 | 363, 359 |

So the gain is the witnesses'. **The new pacing gains about 0.5 ms for 8% of CPU, and no better p99.** It stays because those machines are idle, and a stock client waits for two batches. One run cannot show that it harms the tail.
The eager leaders had taken a quarter off the model's p99. Here they made ten times as many transfers, and were dropped.

## Not built

| Design | Why |
| --- | --- |
| A fare that passes the bookings which hold the old one, or a decline that carries the new fare | Witnesses halve the restarts in the model, to 0.15%, and all that is left of fares is 1 ms of the p99. On the real servers 0.41% began again, against 0.48% |
| [Passive leaders](passive-leaders.md) | They save just the packet that tells a shard the outcome. Until that comes, the death of the delegate's shard leaves an acknowledged write locked. I found no way around that either |
| The delegate passes the votes of two shards on to each other | It saves two of ten packets, in one booking of ten: 9% of all, for one more hop until the keys are free |
