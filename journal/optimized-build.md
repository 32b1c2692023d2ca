# A profile-guided build

Status: current.

A booking's CPU has no hot spot: it is spread over thousands of functions on five kinds of thread. That is the case in which a compiler gains most from knowing which
branches are taken. A *profile* holds those counts.

## The decision

The profile is committed, as `.cargo/skein.profdata`. A wrapper around rustc, `.cargo/rustc-with-profile`, gives it to a plain `cargo build --release`. `scripts/train-profile` records it, and `scripts/check-profile` is its step in CI.

Until 0.3.0 a script trained and built a second program, and the default build had no profile. There were two reasons. Training takes clusters, ports and two minutes, which `cargo build` must not need.
And a committed profile is tied to one compiler, and goes stale silently. The cost was that the usual command built the slower program. Now a build needs no training, and CI says when the compiler or more than 500 lines have changed since the recording. That is an error only in a version that is to be released.

- `llvm-profdata merge --sparse` cut the file from 23 MB to 4.6. It leaves out the code that never ran, so that is optimised as usual, and not for size.
- `cargo install --git` does not read `.cargo`, and so gets no profile. Nor does a build with `RUSTC_WRAPPER` set.

For 0.4.0, the program of the Debian package and one from `cargo install --git` each ran 8 × 3 at 120,000 a second for 30 s, once, on a quiet machine. Both held with a clean audit:
a cross-shard p99 of 35 and 31 ms, at 105 and 107 µs. The one without a profile had a median of 17.9 ms against 15.3, so longer turns probably hide what the profile saves.

## Its gain alone

4cd2d9ab was built with its fresh profile and without. The two ran in turn on a 32-core machine, three times each: `scripts/measure --shards 8 --rate 120000 --duration 10s`. All audits were clean.

| Build | CPU, µs | Median, ms | Cross-shard p99, ms |
| --- | --- | --- | --- |
| Without the profile | 130, 134, 121 | 22.0, 22.5, 21.1 | 38.8, 51.3, 38.9 |
| With it | 104, 112, 103 | 17.3, 20.2, 17.5 | 31.0, 118, 32.3 |

It saves 20, 16 and 15% of the CPU. Each build missed the bound in the second round. The training includes this benchmark, with other seeds, so other traffic may gain less. [The figures](figures-at-level-4.md) has the whole runs.

## What went wrong

- The wrapper was first run by dash, which drops variables with hyphens in their names, such as Cargo's `CARGO_BIN_EXE_skein-lab`. Now bash runs it.
- A truncated profile crashes rustc. So the wrapper compares the file with a checksum, and builds without it if they differ.

`scripts/check-profile` tries both cases on a small crate.

## What each option gained earlier

Five builds of a6bc4e16 ran in turn on a quiet 32-core machine, three times each: `scripts/measure --shards 8 --rate 60000 --duration 8s`. All audits were clean.

| Build | CPU, µs | Cross-shard p99, ms |
| --- | --- | --- |
| Plain release, with thin LTO | 194, 195, 207 | 39, 41, 347 |
| Fat LTO, one codegen unit | 169, 186, 190 | 85, 31, 30 |
| **Profile-guided (kept)** | 174, 177, 177 | 32, 32, 28 |
| The same with fat LTO | 175, 178, 176 | 35, 44, 28 |
| The same for x86-64-v3 | 161, 174, 179 | 44, 29, 32 |

The first round was disturbed: the host withheld 70 s of CPU, and syncs took up to 2.7 ms. Slow syncs make larger batches, which is why its 169 and 161 are so low.

- The profile gained about 10% then. I had expected 17 to 20%, which a prototype reached by training on this one workload at lower rates.
- Fat LTO gains about 4% alone, and nothing beside the profile. It makes every release build much slower, so it stays off.
- x86-64-v3 gains nothing that these runs resolve, and such a program dies on older processors. `RUSTFLAGS` passes through, for whoever wants to try it.

## The training

It has bookings in every style, cross-shard and read-heavy traffic, a failover, TLS, nodes without frontend threads, and plain Redis commands on every type. The
seeds differ from those of the measurements. Each training run must pass its audit, but need not keep its bound, since a counting build is slow.
Fifty clients that scanned at once were refused by it, so two do.
