# A profile-guided build

Status: current.

A booking's CPU has no hot spot: it is spread over thousands of functions on five kinds of thread. That is the case in which a compiler gains most from knowing which
branches are taken. `scripts/build-optimized` builds a program that counts them, trains it, and builds again.

## What each option gains

Five builds of a6bc4e16 ran in turn on a quiet 32-core machine, three times each: `scripts/measure --shards 8 --rate 60000 --duration 8s`. All audits were clean.

| Build | CPU, µs | Cross-shard p99, ms |
| --- | --- | --- |
| Plain release, with thin LTO | 194, 195, 207 | 39, 41, 347 |
| Fat LTO, one codegen unit | 169, 186, 190 | 85, 31, 30 |
| **Profile-guided (kept)** | 174, 177, 177 | 32, 32, 28 |
| The same with fat LTO | 175, 178, 176 | 35, 44, 28 |
| The same for x86-64-v3 | 161, 174, 179 | 44, 29, 32 |

The first round was disturbed: the host withheld 70 s of CPU, and syncs took up to 2.7 ms. Slow syncs make larger batches, which is why its 169 and 161 are so low.

- The profile gains about 10%. I had expected 17 to 20%, which a prototype reached by training on this one workload at lower rates.
- Fat LTO gains about 4% alone, and nothing beside the profile. It makes every release build much slower, so it stays off.
- x86-64-v3 gains nothing that these runs resolve, and such a program dies on older processors. `RUSTFLAGS` passes through, for whoever wants to try it.

## Why it is not the default build

A profile in the repository would go stale with each change, silently, and is tied to one compiler. Training takes clusters, ports and two minutes, which `cargo build` must not need.

## The training

It has bookings in every style, cross-shard and read-heavy traffic, a failover, TLS, nodes without frontend threads, and plain Redis commands on every type. The
seeds differ from those of the measurements. Each training run must pass its audit, but need not keep its bound, since a counting build is slow.
Fifty clients that scanned at once were refused by it, so two do.
