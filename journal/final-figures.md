# The figures of 0.2.0 on one machine

Status: a record of measurements.

One fresh virtual machine with 32 cores (AMD EPYC) ran 4ed77cb2 (`old`) and 459ddea8 in turn, three times, each with its own load generator. `opt` is `scripts/build-optimized`, and `plain` a release build.
A few fixes followed that commit, and were not measured. The rates were chosen beforehand, and this page has every run. Every audit was clean.

The machine waited for its host for 12, 1 and 1 s of processor time in the rounds of `old`, which took 76 to 97 s. In the others, of about 290 s, it waited for 36, 47 and 21. The second had the most misses.

| Goal | Reached, by `opt` | Met |
| --- | --- | --- |
| 8 × 3 holds 200,000 at 70 µs | 150,000 for 60 s at 131 µs, twice in three. Of 200,000 it commits 183,000 to 190,000, far outside the bound. | no |
| The same as a script | It commits about 168,000 of 200,000 | no |
| A median of 14 ms at 100,000 | Not run; 16 to 22 at 140,000 | not shown |
| 60 × 3 holds 150,000 | 60,000 for 15 s, once in three | no |
| One shard holds 120,000 | 100,000 for 8 s, three times; [120,000 had missed](link-thread.md#measured) | no |
| The bound is kept at 85% of saturation, through faults | At 140,000, about 72% of it, for 12 s: three times through a kill, and twice through a pause | no |
| Four times batched PostgreSQL | 150,000 against [65,000 on another machine](one-machine-figures.md#with-no-added-delay); no higher rate was tried without delay | no |
| A stock client holds 120,000 | For 8 s, once in three | no |
| No more bytes to disk | 1% more, in one run of `plain` | no |

Surges, TLS, a run that fills the disk, the other databases and ordinary commands were not measured again.

## Every run

From `scripts/measure`, on 8 × 3 with 1 ms links unless a row says otherwise. Each cell lists the rounds in order. Times are in ms. The generator's lateness had a p99 of 1.6 to 3.9, and only the runs with faults had elections: one or two each.

| Run | Offered | Committed | p50 | p99 | Cross-shard p99 | CPU, µs | Sync | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `old`, 60 s | 100,000 | 96,032 | 29.4, 26.2, 26.6 | 361, 221, 115 | 370, 227, 118 | 189, 178, 178 | 1.22, 0.99, 1.02 | never |
| `opt`, 60 s | 150,000 | 144,101; 143,867; 144,101 | 21.5, 19.7, 17.8 | 43.8, 53.8, 30.0 | 49.2, 72.8, 33.1 | 131, 131, 132 | 1.52, 1.35, 1.24 | yes, no, yes |
| `plain`, 60 s | 120,000 | 115,291 | 17.7, 17.7, 18.0 | 29.5, 41.9, 29.2 | 32.2, 50.3, 31.5 | 169, 167, 169 | 1.08, 1.12, 1.19 | yes, no, yes |
| `opt`, 8 s | 200,000 | 184,860; 182,572; 190,055 | 33.5, 34.1, 29.1 | no answer twice, 274 | no answer twice, 278 | 110, 111, 108 | 1.84, 2.02, 1.84 | never |
| `opt --client script`, 8 s | 200,000 | 168,579; 167,912; 167,986 | 21.9, 22.7, 20.0 | no answer | no answer | 131, 131, 130 | 1.83, 1.88, 1.72 | never |
| `opt --fault kill`, 12 s | 140,000 | 134,348 | 16.8, 16.8, 16.0 | 47.5, 45.5, 41.4 | 60.7, 52.7, 49.5 | 135, 133, 135 | 1.26, 1.29, 1.16 | always |
| `opt --fault pause`, 12 s | 140,000 | 134,348 | 16.5, 22.4, 16.9 | 156, 195, 168 | 167, 203, 175 | 137, 127, 138 | 1.18, 1.83, 1.25 | yes, no, yes |
| `opt --shards 1`, 8 s | 100,000 | 96,027 | 12.0, 12.3, 12.3 | 29.8, 34.8, 30.9 | | 66, 70, 69 | 0.71, 0.73, 0.72 | always |
| `opt --shards 60`, 15 s | 60,000 | 57,590 | 25.2, 26.0, 26.6 | 38.4, 44.7, 43.3 | 43.4, 54.5, 50.1 | 381, 374, 368 | 2.43, 2.55, 2.79 | yes, no, no |
| `opt --client plain`, 8 s | 120,000 | 115,070 | 27.6, 30.5, 30.9 | 44.8, 50.7, 62.7 | 48.8, 55.1, 70.9 | 155, 155, 154 | 1.32, 1.42, 1.48 | yes, no, no |
| `opt --client script --delay 0ms`, 8 s | 150,000 | 143,797 | 7.8, 8.5, 8.4 | 19.4, 23.1, 21.7 | 20.5, 25.1, 23.3 | 139, 141, 141 | 1.50, 1.61, 1.56 | always |

The second run at 150,000 for 60 s committed 0.16% fewer than the others. Only its summary was kept, so what became of those bookings is not known.

| Event | Bystanders' p99 | The affected bookings' p99 | Commits again after |
| --- | --- | --- | --- |
| Killed | 25.1, 25.1, 23.4 | 150, 129, 130 | 100, 85.3, 90.1 |
| Paused | 24.9, 37.8, 23.8 | 247, 294, 270 | 195, 209, 201 |
| Resumed | 24.9, 33.7, 25.3 | 28.7, 38.8, 36.1 | 13.0, 12.8, 13.2 |

The second pause kept the bounds of both its events. So it presumably missed by its p99 outside them, but my summary dropped the reason.

`scripts/bytes-written --shards 8 --rate 60000 --duration 15s` ran only in the first rounds, to save time:

```text
old   log=1370 zeros=1146 flushes=782 compactions=0 other=230 together=3529 cpu_us=209 p99=31.6 longest=67 peak_mb=264
plain log=1385 zeros=1155 flushes=791 compactions=0 other=241 together=3572 cpu_us=249 p99=19.0 longest=47 peak_mb=311
old   log=1373 zeros=1130 flushes=782 compactions=0 other=246 together=3532 cpu_us=205 p99=30.3 longest=64 peak_mb=295
```

**At this rate a booking takes 20% more CPU than in 0.1.0,** where [86a773a4 took 8% more](release-build-figures.md). Shorter waits mean smaller batches, which is the likely cause. It was not examined.
