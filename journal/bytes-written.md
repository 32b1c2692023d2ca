# Halving the bytes written

Status: current.

**Problem.** A booking was to cost the disks half of what it had. [Compression](space.md#bytes-written) gave 19%, and that was the one goal that
[our engine](engine-comparison.md) missed.

**It is now 47% of the old figure in the run that the goal was set by.** In a store eight times as old it is 51%, and by a model it is up to 62% beyond 20 GB a replica.

## Where the bytes went

For each booking, on one replica of one shard at 10,000 a second. These are from 600 frames of the log and from one flush. Compressed bytes are shared out among a block's rows by their sizes.

| The log | Bytes | A flush | Bytes | Before compression |
| --- | --- | --- | --- | --- |
| The record, mostly random | 200 | The record, with its key | 209 | 245 |
| Keys, steps, token and delivery (353 before compression) | 118 | The seat | 38 | 46 |
| Headers and sectors' checksums | 9 | The wallet and the points | 55 | 85 |
| Padding to a whole page | 71 | The token | 27 | 47 |
| | | Locators; blocks' checksums and offsets | 29; 9 | |
| Together | 398 | Together | 367 | |

Three of each come to 2,300, and half of the old figure is 2,510. So nothing was to be had from leaner rows alone, and **there is no room for even one merge**. Most merges
were only there to keep lookups cheap: each run costs a lookup two cache lines.

## Options

Only the last was built.

| | Why not |
| --- | --- |
| Large values in files of their own | A merge would still rewrite half of the bytes, and it adds a second kind of file to repair, copy and collect. |
| A larger memtable | Four times the size only puts the merges off, and costs memory and time at a restart. |
| Frames padded to 512 bytes | Saves 8%. But a disk with 4 KiB sectors may then tear an earlier save. |
| Runs of their own for overwritten rows | Would make garbage cheaper to collect. But a repair relies on each space's runs being in the order of time. |
| **One Bloom filter for 32 flushes, which names the runs that may have a key** | Chosen. |

A lookup reads one cache line of each [filter](../crates/storage/src/store/filter.rs), so the last 64 to 128 flushes cost it about as much as four runs did. Older ones are merged 64 at a time. That replaces the first
two tiers, which leaves room for more runs above, and those are now [merged](../crates/storage/src/store/policy.rs) at 16 times their size instead of 6. The expiry index and ordered collections are read by ranges, which no filter
helps, and keep the old policy. Filters take two bytes a key, and a sixteenth of `--memory` is set aside for them. They are not saved: a start reads those runs in the background, and asks each of them meanwhile.

## What I had not seen

- **The first build saved little**: 2,970 bytes in one run and 3,560 in another. There was no merge under load. But the audit only reads, so the store went idle, found 17% of overwritten accounts, and rewrote itself
  twice. Now an idle store hurries only for what was deleted or has shrunk, and frees that in one merge. Overwrites are held to a fifth at all times.
- **A wide merge looked like garbage.** The rows that it had copied stay in its inputs until a whole table is done. The survey counted them, and ordered a merge of everything: 3,670 and 3,860 bytes in the older store below, against 3,330.
- **A repair fetched too much.** A peer sent the damaged range as of the present, with the keys of every later flush, and a block of a small run spans a wide range. Three cluster tests failed on their limit of 1 MiB.
  The peer now stops at the first of its runs that will do.
- **A wide merge also holds room**, up to a table of each input. So small runs are cut into tables of 2 MiB instead of 16. I tried 4 MiB too, and could measure no difference; with 128 inputs it would hold 256 MiB more.

## Measured

`scripts/bytes-written --rate 10000 --duration 270s`: one shard of three, with the kernel's counts from the start to the end of the audit. All audits were clean. The eight cores were **overloaded by other work**, so most
runs did not hold, and their waits and CPU times say nothing. Bytes for each booking, over all three replicas:

| | Log | Flushes | Merges | Zeros and other | Together | |
| --- | --- | --- | --- | --- | --- | --- |
| Before compression (`acff0b4`), two runs | 1,925; 1,903 | 1,448; 1,458 | 1,519; 1,539 | 128; 129 | 5,020; 5,028 | 100% |
| Compressed (`0dcd8ee`) | 1,552 | 1,241 | 1,447 | 176 | 4,416 | 88% |
| **With filters**, two runs | 1,132; 1,175 | 1,171; 1,179 | 0 | 52; 61 | **2,355**; 2,415 | 47%; 48% |
| The same, starved of CPU | 1,830 | 1,269 | 0 | 79 | 3,178 | 63% |
| `acff0b4`, with `--memory 128MiB` | 1,894 | 1,498 | 2,723 | 397 | 6,511 | 100% |
| With filters and that memory | 1,150 | 1,192 | 934 | 50 | 3,326 | 51% |
| The same, starved of CPU | 1,553 | 1,287 | 895 | 86 | 3,822 | 59% |

The two starved runs were side by side. Their log took far more for each booking that committed, and I did not trace why; the run of 2,355 was the same program at a higher priority.

That memory makes checkpoints an eighth of the size, so the store goes through the flushes of 36 minutes, and is well into its routine merges. One shard has no cross-shard bookings and no hot shard, so its old figure is lower
than the 6,050 of 4 × 3. At 4 × 3 and 40,000 a second, old and new ran once, side by side on 15 cores each: **5,814 and 2,662 bytes, or 46%**. Neither held, for they shared a disk and the host withheld 7% of the time.
The new code was the worse, with a p99 of 136 ms against 82, and 198 µs of CPU against 182. It also has the day's changes to the protocol.

By a model of both policies without garbage, the share is 38 to 52% up to 1,100 flushes, or 20 GB of bookings a replica. Then the data is rewritten a second time, and it is 53 to 62% up to 100 GB.
A load that mostly overwrites gains little, for its merges are those for garbage.

8 × 3 at 100,000 a second for 75 s, on a 32-core virtual machine (AMD) that ran nothing else. The two took turns, three runs each, and all audits were clean.

| | Bytes | CPU a booking, µs | p99, ms | Longest, ms | Largest node, MB | Withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before (`e722709`) | 3,566; 3,547; 3,584 | 183; 171; 185 | 40; 36; 42 | 165; 91; 123 | 407; 424; 413 | 2; 0; 33 |
| With filters | 2,563; 2,567; 2,567 | 164; 172; 178 | 34; 36; 37 | 76; 91; 84 | 409; 418; 413 | 0; 4; 8 |

So CPU and waits are no worse, and the gain is within the noise. Those runs end before the first wide merge. `examples/load` does not: one replica, 47,000 bookings a second for 200 s, side by side, took
18.7 µs and 556 bytes a booking instead of 20.7 and 994, with the same median time for a batch.

## What it costs

| | Before | Now |
| --- | --- | --- |
| A `SCAN` of 1,000 keys in 3 GB, idle; just after writes | 2.9; 9.6 ms | 6.9; 14.4 ms |
| Open tables for those 3 GB | 110 | 860 at 4 MiB, so about 1,700 |
| `examples/load` after 200 s: disk; peak memory, with a second store for a snapshot | 3.5 GB; 576 MiB | 3.7 GB; 761 MiB |
| Copying that snapshot | 31 s | 37 s |
| Keys whose locators fit in `--memory 2GiB`, by calculation | 260 million | 258 million |

[Space](space.md) is still within its limit. Of two [new runs with 200 million keys](engine-comparison.md#again-with-shared-filters), **one held and one did not**. A restart under load was not timed at that size. A repair of very large values can exceed its 64 MiB sooner. A start now reads up to 128 flushes, 2 to 4 GB, and lookups are slower until it has.
