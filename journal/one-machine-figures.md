# The figures on one machine, beside their goals

Status: a record of measurements.

The work on speed had the goals below, each to be shown by three runs of 60 s. Time allowed only three such runs in all, so most figures come from runs of 8 s, which flatter: they are too short for the stores to compact much.
Four fresh virtual machines with 32 cores were used in turn, A to D. Every audit was clean. `opt` is `scripts/build-optimized`, `plain` a release build, and `old` is 4ed77cb2 with its own load generator.

| Goal | Reached, by `opt` | Met |
| --- | --- | --- |
| 8 × 3 holds 200,000 at 70 µs | 90,000 for 60 s at 152 µs; 150,000 for 8 s, in two runs of three, at 121 | no |
| The same as a script | 100,000 for 8 s at 153 µs; no higher rate was tried with 1 ms links | no |
| A median of 14 ms at 100,000 | 18.5, or 11 as a script | as a script |
| 60 × 3 holds 150,000 | It misses at 80,000 | no |
| One shard holds 120,000 | 100,000 in two runs of three | no |
| The bound is kept at 85% of saturation, through faults | At 120,000, which is 60 to 69% of it, in two runs of three | no |
| The same for as long as the disk lasts | Not run | no |
| At twice its capacity it commits 90%, and recovers in 2 s | At 240,000, only 1.2 to 1.4 times its capacity, it commits 185,000 to 202,000 and recovers in 0.1 to 0.2 s | not shown |
| Four times batched PostgreSQL | 120,000 against 65,000; neither is a close search | no |
| One shard at Valkey's CPU | 77 to 80 µs against 44 to 54 | no |
| A stock client holds 120,000 | 80,000; no higher rate was tried | not shown |
| TLS costs under 10% | 2 to 8% of CPU at 60,000 | yes |
| No more bytes to disk | 2,495 to 2,520 against 2,417 to 2,450; the log grew by 4% | no |
| Plain commands beside Redis | A scan is level; loading one sorted set is still 8.6 times slower (`plain`) | partly |

At 60,000 a second the plain build takes 5% more CPU than 4ed77cb2, for a median that is 4 ms lower. The likely cause is smaller batches; it was not examined.

## With 1 ms links, at aa4fd0ad

From `scripts/measure`. Each cell lists the three rounds in order. Times are in ms. Machine C ran these for 8 s each, in turn. Its host withheld 2, 23 and 2 s of processor time in the rounds. There were no elections.

| Run | Offered | Committed | p50 | p99 | Cross-shard p99 | CPU, µs | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `old` 8 × 3 | 60,000 | 57,470 | 21.2, 21.4, 21.4 | 30.7, 33.7, 31.5 | 32.3, 35.8, 33.3 | 204, 202, 203 | 3 |
| `plain` 8 × 3 | 60,000 | 57,470 | 17.2, 17.7, 17.5 | 24.1, 25.8, 24.1 | 25.8, 28.0, 25.5 | 216, 213, 211 | 3 |
| `opt` 8 × 3 | 60,000 | 57,470 | 16.4, 16.7, 16.9 | 22.1, 22.7, 23.2 | 23.1, 23.8, 24.4 | 188, 186, 181 | 3 |
| `--locked` | 60,000 | 57,470 | 16.7, 16.6, 16.8 | 24.5, 23.5, 23.3 | 27.3, 26.4, 25.7 | 194, 190, 195 | 3 |
| `opt` 8 × 3 | 100,000 | 95,815 | 18.6, 18.5, 18.4 | 28.8, 27.6, 26.5 | 31.7, 30.6, 28.7 | 145, 138, 139 | 3 |
| `--client script` | 100,000 | 95,815 | 10.6, 11.4, 11.5 | 32.0, 20.9, 30.3 | 36.2, 24.5, 35.2 | 152, 153, 154 | 3 |
| `opt` 8 × 3 | 150,000 | 143,797 | 20.2, 20.9, 21.1 | 33.2, 37.4, 55.7 | 37.1, 42.9, 60.2 | 122, 120, 122 | 2 |
| `opt` 8 × 3 | 200,000 | 174,333, 175,024, 176,281 | 25.9, 27.7, 26.5 | no answer | no answer | 110, 110, 109 | 0 |
| `opt` 1 × 3 | 100,000 | 96,027, 95,902, 96,027 | 15.8, 18.2, 15.5 | 21.5, 97.8, 22.4 | | 61, 68, 60 | 2 |
| `opt` 60 × 3 | 80,000 | 76,814 | 26.4, 28.9, 26.9 | 60.3, 78.4, 64.8 | 80.1, 105, 89.7 | 289, 277, 291 | 0 |
| `--client plain` | 80,000 | 76,660 | 18.8, 23.2, 18.2 | 27.4, 38.7, 29.4 | 29.6, 41.5, 32.5 | 213, 192, 215 | 3 |

`scripts/bytes-written --rate 40000 --duration 15s`, one shard, on machine C:

```text
old log=1071 zeros=126 flushes=1120 compactions=0 other=107 together=2423 cpu_us=92 p99=25.8 longest=47 peak_mb=361
opt log=1114 zeros=203 flushes=1121 compactions=0 other=58 together=2497 cpu_us=70 p99=19.0 longest=40 peak_mb=396
old log=1066 zeros=152 flushes=1119 compactions=0 other=80 together=2417 cpu_us=102 p99=33.5 longest=55 peak_mb=398
opt log=1107 zeros=215 flushes=1122 compactions=0 other=76 together=2520 cpu_us=79 p99=20.6 longest=40 peak_mb=406
old log=1072 zeros=151 flushes=1117 compactions=0 other=111 together=2450 cpu_us=89 p99=367.4 longest=459 peak_mb=376
opt log=1113 zeros=127 flushes=1121 compactions=0 other=134 together=2495 cpu_us=70 p99=59.4 longest=161 peak_mb=451
```

Machine D ran `opt`. The long run's rate was set beforehand to fall by 20,000 after each miss. The host withheld 311, 80 and 4 s from the three long runs, and 121, 3 and 3 s from the three groups after them.
So the two misses do not show what a quiet machine holds, and nothing shows that it would have held those rates.

```text
8x3 60s rate=130000 committed=123534 p50=43.8 p99=never cross=never late=4.3 cpu_us=116 sync=2.81 elections=0 not held
8x3 12s rate=120000 committed=115118 p50=31.0 p99=87.4 cross=98.0 late=2.7 cpu_us=102 sync=2.02 elections=2 [killed: bystanders=61.3 affected=152 again=92.7] not held
8x3 12s rate=120000 committed=115118 p50=30.0 p99=181 cross=187 late=2.6 cpu_us=106 sync=1.94 elections=2 [paused: bystanders=47.7 affected=303 again=204] [resumed: bystanders=51.9 affected=59.4 again=28.2] not held
8x3 18s surge rate=120000 committed=154300 p50=79.1 p99=never late=7.0 cpu_us=104 sync=2.81 elections=0 [refused=761 committed=184789 back=200] not held (cross-shard p99 outside it: 52.7)

8x3 60s rate=110000 committed=105655 p50=22.5 p99=58.6 cross=67.8 late=2.4 cpu_us=122 sync=1.29 elections=0 not held
8x3 12s rate=120000 committed=115118 p50=19.1 p99=37.5 cross=45.0 late=1.9 cpu_us=124 sync=1.01 elections=1 [killed: bystanders=26.0 affected=106 again=79.0] HELD
8x3 12s rate=120000 committed=115118 p50=19.2 p99=199 cross=202 late=1.9 cpu_us=127 sync=0.97 elections=2 [paused: bystanders=27.0 affected=282 again=193] [resumed: bystanders=25.8 affected=31.7 again=11.5] HELD
8x3 18s surge rate=120000 committed=162107 p50=29.0 p99=never late=2.5 cpu_us=111 sync=1.19 elections=0 [refused=71.5 committed=199346 back=100] HELD

8x3 60s rate=90000 committed=86428 p50=17.4 p99=24.7 cross=26.3 late=1.8 cpu_us=152 sync=0.75 elections=0 HELD
8x3 12s rate=120000 committed=115077 p50=19.5 p99=37.4 cross=43.7 late=1.9 cpu_us=124 sync=1.04 elections=2 [killed: bystanders=26.2 affected=110 again=75.8] HELD
8x3 12s rate=120000 committed=115118 p50=18.9 p99=112 cross=124 late=1.9 cpu_us=128 sync=0.96 elections=1 [paused: bystanders=26.1 affected=246 again=191] [resumed: bystanders=31.7 affected=41.0 again=13.8] HELD
8x3 18s surge rate=120000 committed=163414 p50=28.6 p99=never late=2.5 cpu_us=111 sync=1.27 elections=0 [refused=71.5 committed=201670 back=100] HELD
```

## With no added delay

From `skein-peers --duration 8s`, with Skein booking by script. The systems were not all on the same machine. A ran 2c8a1dbe, B ran d9b4f06c, and C and D ran aa4fd0ad.

| System and machine | Offered | Booked | p50 | p99 | CPU, µs | Held |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL 18, batched, B | 50,000 | 47,910 | 4.1, 4.1, 3.9 | 8.5, 9.2, 8.7 | 173, 170, 168 | 3 |
| | 65,000 | 62,253 | 4.4, 4.6, 4.3 | 13.6, 14.0, 14.5 | 141, 143, 140 | 3 |
| | 84,500 | 58,665, 49,170, 57,476 | 801, 1,260, 1,020 | no answer | 67, 68, 68 | 0 |
| Valkey 9, D | 30,000 | 28,741 | 13.6 | 47.5 | 54 | 1 of 1 |
| (while the host withheld time) | 36,000 | 34,048 | 37.6 | 444 | 49 | 0 of 1 |
| | 39,000 | 37,369 | 23.7 | 158 | 44 | 0 of 1 |
| `plain` 8 × 3, B | 76,920 | 73,666 | 6.4, 5.6 | 220, 63.8 | 201, 200 | 0 of 2 |
| | 100,000 | 95,815 | 7.8, 6.7 | 79.8, 63.0 | 177, 178 | 0 of 2 |
| | 130,000 | 118,245, 122,202, 124,662 | 10.8, 10.2, 8.0 | no answer, 540, 43.4 | 173, 162, 160 | 1 |
| | 148,220 | 128,431 | 10.2 | no answer | 164 | 0 of 1 |
| | 169,000 | 140,752 | 11.9 | no answer | 155 | 0 of 1 |
| `opt` 8 × 3, C | 120,000 | 115,069 | 6.9, 7.1, 7.6 | 16.6, 18.4, 21.8 | 145, 145, 147 | 3 |
| `plain` 1 × 3, A | 71,010 | 68,200 | 4.8, 4.7, 4.8 | 35.6, 29.3, 27.4 | 96, 95, 98 | 3 |
| | 92,310 | 73,564, 69,809, 75,114 | 273, 316, 290 | no answer | 97, 109, 99 | 0 |
| | 120,000 | 69,981, 64,254, 83,027 | 1,300, 621, 480 | no answer | 112, 115, 98 | 0 |
| `opt` 1 × 3, C | 80,000 | 76,831 | 4.2, 4.4, 4.5 | 24.5, 22.5, 37.1 | 77, 80, 80 | 3 |

The plain build's misses at 76,920 and 100,000 are unexplained. The host withheld 8 and 6 s in those two rounds, and 2 s in the third.

At these commits `skein-peers` gave up waiting for Valkey's replicas to report a sync, which 03a5c536 addresses. On machine D a second client prompted them with `PUBLISH` and `WAITAOF` for the first few seconds, and the wait then ended.
The same error probably ended the first comparison on machine A, whose figures for PostgreSQL were lost with it.

## Plain commands

One run of `scripts/beside-redis` on machine A, in requests or keys a second. Redis 7.0 is one server that syncs every write. `plain` is 2c8a1dbe.

| | Redis | `old` | `plain` |
| --- | --- | --- | --- |
| Load of 1,000,000 keys | 122,088 | 341,702 | 392,394 |
| Scan of those | 486,792 | 367,340 | 587,573 |
| `GET`, 1 client | 6,329 | 2,400 | 2,453 |
| `SET`, 1 client | 2,500 | 1,091 | 1,118 |
| `GET`, 200 clients | 66,269 | 64,474 | 49,900 |
| `SET`, 200 clients | 43,591 | 47,846 | 54,704 |
| `GET`, pipelines of 64 | 605,326 | 320,307 | 492,853 |
| `SET`, pipelines of 64 | 312,533 | 441,223 | 731,785 |
| `MGET` of 10 | 42,674 | 16,949 | 27,372 |
| `HSET`, pipelines of 64 | 249,376 | 235,017 | 328,947 |
| `RPUSH` on one list, likewise | 484,261 | 60,882 | 96,339 |
| `ZADD` on one set, likewise | 267,465 | 25,662 | 31,114 |
| `ZRANGE` of 100 | 34,305 | 18,501 | 29,585 |
