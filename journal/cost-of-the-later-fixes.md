# What the fixes after 0.2.0 cost a booking

Status: a record of measurements.

Four fixes added work to every booking: a match for each command, for [its turn](bugs/commands-use-state-before-their-turn.md); passes over the steps, for [saved answers](bugs/finalize-scrambles-a-saved-answer.md)
and [counts of subscribers](bugs/contended-script-counts-no-subscribers.md); and a flag for [forced shards](bugs/forced-shard-serves-slots-that-it-gave-away.md). They were measured only together.

Plain release builds of a94603e8 and 8841d994 ran alternately on an otherwise idle virtual machine with 32 cores: `skein up --shards 8 --delay 1ms`, and `skein bench --rate 60000 --duration 30s`.
Every run committed 57,559 a second, with a clean audit.

| Build | Servers' CPU for a booking, µs | Cross-shard p99, ms |
| --- | --- | --- |
| 0.2.0 | 232, 240, 250 | 37.7, 24.1, 20.5 |
| With the fixes | 250, 252, 246 | 23.0, 22.0, 19.4 |

The median CPU is 4% higher. But the host grew quieter from run to run, and the quietest pair differs by −1.5%, so three runs cannot tell that from noise. The peak rate was not measured.

## From 86ba6698 to 9eb8b195

The method is the same, and again every run committed 57,559 a second with a clean audit. After each, one connection sent 50,000 `SET`s of random keys, 100 at a time.

| Build | Servers' CPU for a booking, µs | Cross-shard p99, ms | The `SET`s, s |
| --- | --- | --- | --- |
| 86ba6698 | 237, 254, 251 | 32.5, 22.0, 22.0 | 4.01, 3.78, 3.78 |
| 9eb8b195 | 250, 236, 255 | 24.9, 69.5, 21.8 | 5.28, 5.08, 5.25 |

Bookings show no cost. The run with 69.5 ms waited longest for the host's cores. A pipeline that writes to several shards takes 39% longer, most likely for [the fix of pipelined neighbours](bugs/pipelined-neighbour-locks-a-healthy-key.md).

## From a94603e8 to fb9ee42f

By the same method, with the same rate and clean audits:

| Build | Servers' CPU for a booking, µs | Cross-shard p99, ms | The `SET`s, s |
| --- | --- | --- | --- |
| 0.2.0 | 253, 256, 258 | 24.2, 21.1, 23.5 | 3.85, 3.78, 3.77 |
| fb9ee42f | 260, 263, 264 | 21.6, 22.1, 22.1 | 8.56, 8.75, 8.67 |

A booking takes 2.7% more CPU, and 1.7% in three earlier pairs. A pipeline that writes to several shards takes 2.3 times as long, since its votes and deliveries now commit first.

## From a94603e8 to a588a7b8

By the same method, every run committed 57,559 a second, with a clean audit and no election.

| Build | Servers' CPU for a booking, µs | Median, ms | Cross-shard p99, ms |
| --- | --- | --- | --- |
| 0.2.0 | 255, 244, 247 | 13.1, 13.8, 13.0 | 21.6, 23.8, 20.3 |
| a588a7b8 | 252, 252, 254 | 13.4, 13.0, 13.3 | 22.7, 20.2, 20.9 |

The median CPU is 2.0% higher, but within the range of 0.2.0, so these runs cannot tell that from noise. The step with the `SET`s gave no figure, so those of fb9ee42f are the latest.

## From a94603e8 to 6846ef50

By the same method, every run committed 57,559 a second, with a clean audit and no election.

| Build | Servers' CPU for a booking, µs | Median, ms | Cross-shard p99, ms |
| --- | --- | --- | --- |
| 0.2.0 | 264, 256, 246 | 14.2, 13.9, 14.9 | 25.2, 22.2, 24.5 |
| 6846ef50 | 259, 259, 260 | 14.2, 14.2, 14.0 | 23.4, 23.0, 33.1 |

The median CPU is 1.2% higher, and within the range of 0.2.0. The last run had one stall of 200 ms, which was not traced. Nobody read changes, so [receipts](bugs/feed-shows-halves-after-a-rollback.md) are not in these figures.
