# The work on the tail, in sum

Status: measured. **The target is still not met.** On one machine the median fell by about 2 ms and the opening is nearly gone, but 160,000 a second holds no more often than before. On 60 shards no run held, and neither did the relay.

Six models worked side by side, each on one cause. Their pages say what each change gains by itself.

| Aim | Must | Result | Page |
| --- | --- | --- | --- |
| 60 × 3 at 157,000: cross-shard p99 with no fault, a kill and a pause | 50 ms | **72 to 120,** where the relay had 52 to 63 | [Sixty shards](sixty-shards.md) |
| The first 5 s there, over the relay's | 1.25 | **2.2 and 3.8** | [The opening](opening.md) |
| A lost zone there | 50 ms | **214** | [Transfers](quick-transfers.md) |
| 8 × 3 at 160,000 for 60 s | Holds five times in five | **Twice in five,** as did 0.4.0 | [The disk](disk-stalls.md) |
| The median there | 18 ms | **18.5,** against 22.2 | [Naps](stacked-waits.md) |
| Slow time after a stall of 150 ms | 0.3 s | **0.4 to 0.6,** against 0.6 to 1.4 | [Stalls](working-through-stalls.md) |

## One machine, in turn with 0.4.0

Both were plain release builds, each with a fresh compiler profile: 1e48d523 and 80688e74. Servers and generator shared 32 virtual EPYC cores, with 1 ms links, and 64 GB of memory were touched once beforehand. No run was warmed or dropped, and every audit was clean.

```sh
scripts/measure --shards 8 --rate 160000 --duration 60s --seed SEED
```

"Slow" adds up the tenths of a second whose p99 was over 50 ms. "Withheld" is how long the cores waited for their host. Waits are in ms.

| Seed | Build | Held | Median | Cross-shard p99 | CPU, µs | Unanswered | Slow, s | Of the first 5 s | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 731941 | 0.4.0 | No | 25.3 | 101 | 100 | 0 | 14.3 | 4.4 | 131 |
| | New | No | 17.9 | 78.4 | 92 | 0 | 2.6 | 0 | 0.6 |
| 731942 | 0.4.0 | Yes | 20.0 | 37.5 | 91 | 0 | 1.2 | 0.5 | 3.1 |
| | New | Yes | 18.3 | 30.4 | 94 | 0 | 0.1 | 0.1 | 0.4 |
| 731943 | 0.4.0 | No | 22.2 | No answer | 90 | 298,718 | 11.1 | 0.3 | 0.4 |
| | New | Yes | 18.5 | 30.6 | 96 | 0 | 0.1 | 0.1 | 0.7 |
| 731944 | 0.4.0 | Yes | 18.7 | 32.1 | 84 | 0 | 0 | 0 | 0.3 |
| | New | No | 19.3 | 296 | 96 | 47,780 | 4.9 | 0 | 0.8 |
| 731945 | 0.4.0 | No | 76.2 | No answer | 102 | 771,280 | 50.3 | 4.1 | 532 |
| | New | No | 23.0 | 650 | 99 | 0 | 20.6 | 0.1 | 184 |

Without the three runs that the host disturbed, the medians are 18.7 to 22.2 and 17.9 to 19.3. Those ranges overlap. A booking costs about 5 µs more than in 0.4.0, of which the earlier wake-ups explain 2.6 and the fixes 1 to 2.

### Stalls and kills

The same two builds ran three more pairs of each at 160,000. All disks were stalled for 150 ms three times in 15 s, by a preloaded library. The runs with `--fault kill` lasted 20 s, and all six held. No booking went unanswered.

| Seed | Build | Slow after each stall, s | With a kill: median | Cross-shard p99 | p99 of the affected |
| --- | --- | --- | --- | --- | --- |
| 327621 | 0.4.0 | 1.4, 0.8, 0.7 | 21.0 | 154 | 269 |
| | New | 0.5, 0.4, 0.4 | 18.7 | 33.4 | 87 |
| 327622 | 0.4.0 | 0.8, 0.7, 0.8 | 19.8 | 44.3 | 121 |
| | New | 0.6, 0.4, 0.5 | 18.6 | 35.8 | 89 |
| 327623 | 0.4.0 | 0.7, 0.9, 0.6 | 19.2 | 34.9 | 88 |
| | New | 0.4, 0.4, 0.4 | 18.1 | 34.7 | 112 |

So the recovery takes half as long, but not the 0.26 s that [a lower rate without the profile](working-through-stalls.md) had suggested. No time was left to find the rate that holds every time.

## What stands in the way

- **Late seconds on one machine.** The new build's two misses on a calm host had no slow tenth before second 42. That fits [a disk that turns slow after 8 GiB](disk-stalls.md), but those runs' disks were not traced. Fewer than 2.4 KB for a booking would put that off, and nothing has reduced them.
- **The busiest leader's slack.** It takes 18 µs for each of its bookings, and its profile is flat. So it tops out near 175,000 offered, and drains any backlog slowly. No design with a leader on several cores was prototyped.
- **Noisy hosts.** A relay with no database behind it missed the bound on the 60 shards' machines. No older build ran there, so that run does not show what was gained.
- **Cold tables at an opening, and a shard's last follower on a starved host.** Both are Skein's own: see [that run](sixty-shards.md#what-stands-in-the-way).
