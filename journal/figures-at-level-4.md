# The figures at level 4 on one machine

Status: measured.

One fresh virtual machine with 32 cores (AMD EPYC) ran release 0.3.0 (39fd952c) and 4cd2d9ab in turn, three times, each with its own load generator. The rates were chosen beforehand, and this page has every run.

Both were built by `cargo build --release --locked --bin skein`. That gives 4cd2d9ab [the compiler's profile](optimized-build.md), and gives 0.3.0 none. The tuned build that 0.3.0 could make by a script was not measured.

- **120,000 a second held for 60 s in all six runs.** A booking took 102 to 108 µs of CPU, against 168 to 171 in 0.3.0. That is 38% less at the median. The waits are about the same, and the worst run was of the new build.
- **160,000 held for 60 s once in three runs.** 0.3.0 never held it, even for 10 s.
- **The profile alone saves 15 to 20% of the CPU,** in three pairs of 10 s. The build without it always ran first. One run of each build missed the bound, and the worse miss had the profile.

## Every run

Each is `scripts/measure --shards 8 --rate RATE --duration TIME`, on 8 × 3 with 1 ms links. A cell lists the rounds in order. Times are in ms. Every audit was clean, and no run had an election.

| Build | Offered | Committed | p50 | p99 | Cross-shard p99 | CPU, µs | Sync | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0, to warm the machine | 160,000 for 8 s | 146,425 | 32.8 | no answer | no answer | 143 | 1.64 | no |
| 0.3.0 | 120,000 for 60 s | 115,291 | 18.5, 17.7, 17.9 | 32.9, 29.0, 30.0 | 36.1, 31.5, 32.8 | 171, 170, 168 | 1.14, 1.10, 1.10 | always |
| 0.3.0 | 160,000 for 10 s | 150,628; 153,482; 144,763 | 27.9, 26.6, 36.8 | 629, 184, no answer | 635, 190, no answer | 138, 135, 139 | 1.58, 1.54, 1.90 | never |
| 4cd2d9ab | 120,000 for 60 s | 115,291 | 17.9, 17.1, 19.5 | 29.0, 27.3, 43.1 | 31.2, 29.5, 47.8 | 105, 102, 108 | 1.02, 0.95, 1.16 | always |
| 4cd2d9ab | 160,000 for 60 s | 153,697; 153,697; 136,882 | 24.1, 21.9, 83.4 | 67.1, 35.6, no answer | 71.2, 38.9, no answer | 118, 111, 117 | 1.60, 1.37, 5.74 | no, yes, no |
| 4cd2d9ab, built with `RUSTC_WRAPPER=` | 120,000 for 10 s | 115,037 | 22.0, 22.5, 21.1 | 35.4, 44.2, 35.3 | 38.8, 51.3, 38.9 | 130, 134, 121 | 1.19, 1.35, 1.15 | yes, no, yes |
| 4cd2d9ab | 120,000 for 10 s | 115,037 | 17.3, 20.2, 17.5 | 28.8, 111, 29.8 | 31.0, 118, 32.3 | 104, 112, 103 | 1.00, 1.21, 1.03 | yes, no, yes |

The first row was not meant to count, since [a machine's first run pays for new memory](bursts.md#the-causes).

The machine waited for its host for 3, 2 and 13 s of processor time in the rounds of 0.3.0, which took 95 to 113 s. In those of 4cd2d9ab, of about 204 s, it waited for 5, 36 and **451**.
That is the likely cause of the third run at 160,000, whose syncs took 5.7 ms and whose generator was 38 ms late at its p99. In all other runs it was 1.7 to 4.1 late.
**The host does not explain the first miss at 160,000,** which came in the calmest of those rounds. It was not traced.

Faults, other numbers of shards, other clients, bytes written and the other databases were not measured again. [The bursts](bursts.md#runs-of-60-s) has single runs of a slightly earlier commit, with faults and on 60 × 3.
