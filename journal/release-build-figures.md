# The release build beside 0.1.0, and while it resizes or is backed up

Status: a record of measurements.

Three fresh virtual machines with 32 cores (AMD EPYC) ran nothing else: E, F and G. Their hosts had other tenants. "Withheld" is the processor time for which the machine waited for its host.
All builds are plain release builds, each with its own load generator. The profile-guided build was not measured. Every audit was clean. Waits are in ms.

| Goal | Reached | Met |
| --- | --- | --- |
| 8 × 3 holds 100,000 for 60 s | Three times in three; 4ed77cb2 never | yes |
| 8 × 3 holds 150,000, and 60 × 3 holds 80,000 | Never, even for 8 s | no |
| No more bytes to disk at 8 × 3 | A median of 3,495 against 3,486, with ranges that overlap | level, within the noise |
| Resizing at 60% of capacity keeps a p99 of 50 | 256, at only 36,000 a second | no |
| A moving range pauses for under 30 | A median of 34 to 35 | no |
| A rebalance cures an overloaded shard in a minute | It ended in 8 to 11 s, but 45,000 a second had not overloaded the shard | not shown |
| The feed lags under 200 at 100,000 | 114, once | yes |
| A feed or a backup costs under 5% | A full backup raised the cross-shard p99 from 28 to 102. CPU varied too much to tell. | no |
| Backup and restore at 200 MB/s | 440 and 160, for large values | backup only |

## Beside 0.1.0

Machine E ran 4ed77cb2 (`old`) and 86a773a4 (`new`) in turn, three times. The host withheld 86, 17 and 1 s from the rounds of `old`, and 99, 35 and 2 s from those of `new`. `scripts/measure` saw no elections.

| Run | Offered | Committed | p50 | p99 | Cross-shard p99 | CPU, µs | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `old` 8 × 3, 60 s | 100,000 | 90,858; 95,953; 96,032 | 36.0, 29.7, 27.3 | no answer, 202, 541 | no answer, 207, 545 | 197, 181, 178 | 0 |
| `new` 8 × 3, 60 s | 100,000 | 96,032 | 25.2, 22.2, 20.1 | 43.2, 33.9, 38.9 | 47.1, 36.7, 43.5 | 155, 164, 172 | 3 |
| `new` 8 × 3, 8 s | 150,000 | 138,691; 134,615; 137,774 | 26.6, 28.3, 28.2 | no answer | no answer | 137, 145, 143 | 0 |
| `new` 60 × 3, 8 s | 80,000 | 76,812; 76,814; 76,814 | 47.7, 32.9, 38.0 | 274, 459, 196 | 287, 485, 216 | 284, 306, 308 | 0 |

At 60 × 3 the load generator itself sent late, by 94, 218 and 79 ms at p99. That row is much worse than [the profile-guided build of aa4fd0ad](one-machine-figures.md), with 80 to 105. Build, commit and machine all differ, and no control tells them apart.

`scripts/bytes-written --shards 8 --rate 60000 --duration 15s`, in the same rounds. At this rate `new` takes 8% more CPU.

```text
old log=1316 zeros=1126 flushes=783 compactions=0 other=232 together=3456 cpu_us=203 p99=35.9 longest=80 peak_mb=268
new log=1320 zeros=1144 flushes=790 compactions=0 other=234 together=3487 cpu_us=219 p99=26.1 longest=53 peak_mb=322
old log=1345 zeros=1150 flushes=783 compactions=0 other=208 together=3486 cpu_us=207 p99=35.2 longest=77 peak_mb=265
new log=1357 zeros=1127 flushes=789 compactions=0 other=250 together=3523 cpu_us=220 p99=26.0 longest=56 peak_mb=339
old log=1364 zeros=1172 flushes=782 compactions=0 other=205 together=3523 cpu_us=204 p99=31.9 longest=69 peak_mb=285
new log=1329 zeros=1161 flushes=789 compactions=0 other=216 together=3495 cpu_us=224 p99=28.9 longest=62 peak_mb=331
```

## Resizing

`scripts/resize-under-load` at 323f84ed, with the time of each removal printed too. On G a probe beside it synced a page every 10 ms. Moves had their default limit of 32 MB/s. There were no elections.

| Run | Withheld, s | Rebalanced at, s | Removals ended at, s | Unanswered | p50 | p99 | CPU, µs | Pieces | Their pauses: median, p90, longest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| F, `grow 36000 150 8GB` | 503 | 49 | 95, 135, 186, 239 | 19,063 of 5,398,247 | 49.4 | 615 | 379 | 227 | 42, 205, 669 |
| G, `grow 36000 180 8GB` | 16 | 34 | 63, 96, 134, 173 | 0 of 6,479,639 | 20.9 | 256 | 443 | 129 | 35, 53, 77 |
| F, `hot 45000 70 8MB` | 97 | 16 | | 0 | 21.9 | 74.0 | 249 | 30 | 33, 40, 46 |
| G, `hot 45000 70 8MB` | 1 | 13 | | 0 | 17.9 | 26.6 | 292 | 19 | 34, 42, 47 |

The percentage of bookings over 50 ms in each 5 s. Moves began at 5 s. On F the load ended before the third removal did.

```text
F grow 0.00 0.54 0.10 0.24 84.20 93.61 88.13 94.89 0.84 2.74 87.26 99.73 99.79 99.47 83.64 0.56 0.01 18.83
       72.13 59.42 29.52 89.66 99.88 72.76 68.87 58.73 5.48 37.75 1.38 0.80
G grow 0.00 0.27 0.11 0.32 0.49 0.75 10.81 1.69 0.52 35.47 0.20 9.93 9.52 16.66 35.86 0.05 12.14 0.10
       28.28 0.01 0.00 10.17 0.02 0.05 0.09 0.01 0.09 0.00 0.02 0.06 0.01 0.00 0.00 0.00 0.00 0.00
F hot  0.00 0.03 0.05 0.12 47.17 19.41 0.00 0.00 0.00 0.00 1.26 59.20 32.18 0.61
G hot  0.00 0.24 0.00 0.00 0.00 0.00 0.00 0.00 0.00 0.00 0.00 0.02 0.00 0.00
```

**The 22% that [went unanswered on a crowded machine](rebalancing.md#on-real-processes) did not recur, but stalls of up to 990 ms did, and they are probably Skein's own.**
On G they fell between 30 and 110 s, from the end of the rebalance into the third removal. In every 5 s of that time at least 39% of the processors were idle and at most about 1% was stolen, and the probe's syncs had a p99 of at most 6 ms.
That percentile would hide a single long stall of the disk. The causes were [found later](resizing-stalls.md).

## Backups and the feed

At 323f84ed. Each cell is one run of `skein bench --rate 60000 --duration 8s --archive 900MB` on a fresh 8 × 3 with 1 ms links: p50, cross-shard p99, and the nodes' CPU in µs.

| Machine | No backup | `skein backup --follow` | A full backup, begun after 2 s |
| --- | --- | --- | --- |
| F, 65 s withheld | 43.2, 352, 183 | 26.0, 72.2, 176 | 18.9, 70.6, 213; it took 1.9 s |
| G, 1 s withheld | 16.7, 28.1, 225 | 17.8, 29.1, 218 | 18.4, 102, 220; it took 1.8 s |

These single runs do not show the 6 to 12% more CPU that [simultaneous pairs](backups.md#figures) found for `--follow`.

One idle shard of three replicas, once, on F with 1 s withheld. Three `dd` at once wrote and synced 1,000 MiB each in 1.7 s, so the disk's bandwidth is not the limit.

| Data | Backup | Its size | Restore, while loading |
| --- | --- | --- | --- |
| `--archive 2GB` | 4.6 s | 1,925 MiB | 12.6 s |
| `--riders 4000000` | 3.3 s | 73 MiB | 4.3 s |

`scripts/measure-feed --rate 100000 --duration 10s` on F. The host withheld under 1 s from the first run and 63 s from the second, which is therefore no control.

```text
with     committed=95907 p50=21.2 p99=34.0 cpu_us=161.2 changes_mb=1316 fed=959071 lag_p50=62 lag_p99=114 lag_max=125 feed_us=6.1
without  committed=94343 p50=48.9 p99=488.0 cpu_us=147.5 changes_mb=0
```
