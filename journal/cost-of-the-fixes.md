# What the fixes cost the main job

Status: a record of measurements.

499dc03, before [the fixes](bugs), and 8c9a881, after nearly all of them, ran in turn on one machine of 32 cores (AMD EPYC) that ran nothing else, three times each. Nothing was tuned.

```sh
skein up --dir D --shards 8 --delay 1ms --detach      # a new cluster for each run
skein bench --dir D --rate 60000 --duration 40s
skein bench --dir D --rate 60000 --duration 30s --fault pause
skein bench --dir D --rate 100000 --duration 30s
```

These are all the runs, in their order. Waits are in milliseconds. Every audit was clean.

| | Build | Median | p99 | Cross-shard p99 | CPU for a booking, µs | Held |
| --- | --- | --- | --- | --- | --- | --- |
| 60,000 a second | 499dc03 | 20.6, 19.8, 20.1 | 37, 29, 46 | 45, 30, 51 | 216, 205, 206 | 2 of 3 |
| | 8c9a881 | 20.6, 20.9, 21.0 | 32, 31, 32 | 34, 32, 35 | 211, 210, 212 | 3 of 3 |
| The same, with a paused leader | 499dc03 | 20.1, 19.3, 20.4 | 46, 28, 34 | 50, 30, 38 | 207, 203, 206 | 3 of 3 |
| | 8c9a881 | 20.4, 20.8, 26.6 | 32, 33, 706 | 34, 35, 712 | 208, 206, 229 | 2 of 3 |
| 100,000 a second | 499dc03 | 25.9, 24.3, 26.8 | 454, 738, 172 | 458, 744, 176 | 169, 162, 169 | none |
| | 8c9a881 | 24.1, 26.9, 36.1 | 110, 936, no answer | 113, 940, no answer | 160, 171, 194 | none |

| Around the pause | Commits again after | p99 of bystanders | p99 of the affected |
| --- | --- | --- | --- |
| 499dc03 | 85, 77, 86 | 27, 26, 28 | 97, 88, 100 |
| 8c9a881 | 85, 89, 115 | 28, 26, 82 | 112, 109, 1,360 |

During the third set of runs of 8c9a881 the host withheld 35 s of processor time, against 1 to 2 s in each of the other five. Its run at 100,000 committed 89,000 a second and left 180,490 bookings unanswered.
The host is the likely cause, but the old build never met the same conditions, so that is not shown.

In the other two sets, the fixes cost about 2% of CPU and 0.5 to 1 ms of median wait at 60,000 a second, which is within the old build's own range for CPU. Bookings that need a paused leader's shard wait about 15 ms longer.
Neither build holds 100,000 a second on this machine. Costs in availability and in formats are in each bug's file, and in [the changelog](../CHANGELOG.md#upgrading-from-an-earlier-build).

## Again, after the last fixes

499dc03 and 3b40752 ran the first two commands in the same way, on another such machine. All twelve runs held, and every audit was clean.

| | Build | Median | p99 | Cross-shard p99 | CPU for a booking, µs |
| --- | --- | --- | --- | --- | --- |
| 60,000 a second | 499dc03 | 21.5, 20.9, 21.0 | 33, 31, 34 | 35, 33, 37 | 220, 209, 207 |
| | 3b40752 | 21.1, 21.5, 20.9 | 31, 32, 31 | 32, 34, 33 | 218, 218, 215 |
| The same, with a paused leader | 499dc03 | 20.8, 19.7, 20.0 | 32, 32, 32 | 35, 36, 35 | 210, 206, 208 |
| | 3b40752 | 20.8, 21.4, 20.4 | 32, 33, 31 | 34, 35, 33 | 215, 218, 213 |

| Around the pause | Commits again after | p99 of bystanders | p99 of the affected |
| --- | --- | --- | --- |
| 499dc03 | 85, 85, 81 | 27, 26, 26 | 122, 95, 103 |
| 3b40752 | 80, 85, 82 | 26, 28, 27 | 104, 112, 104 |

So all the fixes together cost 3 to 4% of CPU, and less than 1 ms of median wait. The longer wait behind a paused leader did not show again.

## Again, with the dates

499dc03 and 866422c ran the first two commands in the same way. Every booking was answered, and every audit was clean.

| | Build | Median | p99 | Cross-shard p99 | CPU for a booking, µs | Held |
| --- | --- | --- | --- | --- | --- | --- |
| 60,000 a second | 499dc03 | 20.2, 24.7, 26.3 | 31, 66, 67 | 33, 71, 73 | 213, 212, 209 | 1 of 3 |
| | 866422c | 21.0, 29.4, 20.8 | 31, 79, 30 | 33, 86, 32 | 214, 219, 211 | 2 of 3 |
| The same, with a paused leader | 499dc03 | 20.2, 25.7, 25.0 | 30, 68, 66 | 33, 74, 73 | 205, 205, 205 | 1 of 3 |
| | 866422c | 20.3, 29.8, 20.2 | 31, 81, 31 | 33, 87, 34 | 210, 215, 207 | 2 of 3 |

The shard committed again after 82, 84 and 89 ms at 499dc03, and after 80, 84 and 84 ms at 866422c.

The runs that missed the bound of 50 ms came one after another, in both builds, and the load generator was also late in them. So the machine was probably slower for those minutes, which was not traced.
In that time 866422c was about 4 ms slower in the median and 13 ms at the 99th percentile. Otherwise it was less than 1 ms slower. It took 1 to 5% more CPU.
What transactions that meet a deadline now cost is [recorded separately](dating.md#cost).

## Again, on the last code

499dc03 and a265909 ran the first two commands in turn, three times each. Every booking was answered, and every audit was clean. Only the bootstrap command and one check of stalled connections have changed since.

| | Build | p99 | Cross-shard p99 | CPU for a booking, µs | Held |
| --- | --- | --- | --- | --- | --- |
| 60,000 a second | 499dc03 | 51, 29, 57 | 56, 31, 62 | 219, 211, 220 | 1 of 3 |
| | a265909 | 28, 34, 87 | 30, 36, 90 | 212, 221, 219 | 2 of 3 |
| The same, with a paused leader | 499dc03 | 349, 34, 52 | 355, 36, 55 | 210, 211, 215 | 2 of 3 |
| | a265909 | 30, 70, 91 | 32, 76, 95 | 212, 228, 222 | 1 of 3 |

The shard committed again after 83, 91 and 86 ms at 499dc03, and after 83, 89 and 87 ms at a265909.

In the median, a265909 took as much CPU with no fault, and 5% more with a paused leader. Each build held in three runs of six. The tails varied more from run to run than between the builds, so these runs show no difference in them, and exclude no small one.

## Large clusters

eaf7099 ran once each for 30 s, with 1 ms links, on another quiet machine of 32 cores. 499dc03 was not run beside it. Every booking was answered, and every audit was clean.

| | Fault | Cross-shard p99 | Commits again after | p99 of bystanders | Held |
| --- | --- | --- | --- | --- | --- |
| 60 × 3 at 20,000 a second | Leader killed | 444 | 49 | 72 | no |
| The same, with one request on each connection | Leader paused | 39 | 80 | 32 | yes |
| 333 × 3 at 2,000 a second | Leader killed | 35 | 42 | 34 | yes |

In the first run the misses were also outside the fault, and the load generator itself ran 142 ms late at the 99th percentile. That was not traced. The second run is the case that had collapsed in two runs of six before the fixes; one run does not show that it cannot.

a265909 ran on a machine of 32 cores on which some builds and tests ran too. Every audit was clean.

| | Fault | Cross-shard p99 | Commits again after | Held |
| --- | --- | --- | --- | --- |
| 60 × 3 at 3,000 a second, for 15 s | Leader killed | 31 | 46 | yes |
| 333 × 3 at 500 a second, for 15 s | Leader killed | 25 | 199 | yes |
| 60 × 3 at 20,000 a second, one request on each connection, six runs of 30 s | Leader paused | 232, 53, 235, 302, 50, 46 | 83 to 115 | 0 of 6 |

None of the last six collapsed: each committed 19,201 bookings a second. But none held its bounds on latency. Bookings of the paused shard had a p99 of 540 to 560 ms, and in the three slowest runs the load generator itself was 44 to 84 ms late.
