# What a booking costs below the replica

Status: current.

**Problem.** Over three replicas, a booking took about 36 µs in the appliers, 10 to 21 in the log writers and 10 to 14 in flushes, where the data work alone needs 7. The aim was 22 for all three.

**That is missed by far.** In runs of 55 s the three together fell from about 76 µs to 61, and the frontends, which look keys up too, from 40 to 35. A stall of the log was found on the way.

## On a machine of its own

8 × 3 at 100,000 a second for 55 s, on 32 virtual cores, in turn with and without the changes 1 to 4 below. The rest of the code was the same. All audits were clean. CPU is each thread's time, in µs for a booking.

| | Appliers | Frontends | Flushes | Log writers | Bytes to disk | p99, ms | Withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without | 51, 47, 45 | 40, 41, 40 | 20, 12, 11 | 19, 17, 19 | 2,590, 2,510, 2,560 | unanswered, 742, 296 | 442, 129, 106 |
| With | **32, 30, 29** | **37, 35, 35** | 11, 11, 10 | 19, 19, 23 | 2,550, 2,570, 2,680 | unanswered, 356, 41 | 227, 139, 0.4 |

The host withheld so much that the waits say nothing, and only the last run held. With quicker cores the rounds were shorter, which I take to be why its log cost more.

## Each change

These are from a shared machine with a load of 60 to 90: 2 × 3 at 25,000 with 400,000 riders and files in memory, all three builds at the same time, for 20 s.

| | Appliers | Frontends | Flushes |
| --- | --- | --- | --- |
| Before | 33.4 | 25.6 | 15.9 |
| 1. The row cache | 30.1 | 23.7 | 16.4 |
| 2. Bursts of prefetches, and flushes that read in order | 26.6 | 22.6 | 12.8 |

**1. A row cache that follows writes.** A write used to remove its row from the cache, so each replica read a wallet from a table again after the next flush: a system call and about six cache misses in a row. Now
[a write updates the row in place](../crates/storage/src/store/row_cache.rs). The cache has one index in place of two, and an eighth of `memory` in place of 8 MiB. Tokens, and absences that memory could tell, are no longer cached. Readers take the manifest without a lock.
In an earlier pair of 30 s, the appliers went from 35.3 to 29.5.

The gain depends on the accounts fitting. At the default `memory` about 1.7 million fit (calculated), and the target's shard has 1.3 million. The price is that hash indexes have 832 MiB in place of 952, and that a busy node
uses up to 120 MiB more of its budget.

**2. Prefetches in bursts.** [An earlier entry](lookups.md) found that taking keys together gained little, and blamed the processor's limit on misses. I blamed the stripes' locks. Both were wrong. For random lines of 128 MiB, in ns each:

| One after the other | Prefetched in a tight loop | With two atomic adds between | With about 120 instructions between | The last, with huge pages |
| --- | --- | --- | --- | --- |
| 285 | 12 | 15 | 56 | 24 |

So a prefetch seems to occupy the window of instructions until its page has been found. Now addresses are [collected first](../crates/storage/src/store/burst.rs). The applier prefetches its deliveries too. A flush walks its
buffers in order, sorts plain numbers, and sets filter bits under one lock. I did not measure these apart.

**3. The log's guard.** Each save opened and read the list of segments, to notice another log that an operator has moved or copied in. Now it asks for the list's metadata, by its path, and reads it only if that has changed. A change within one tick
of the file system's clock would not show, so the metadata is trusted only after a read that came 3 s after it was first seen. That is one system call in place of five, and too little to resolve. It is still 5% of a log writer at a low rate.

**4. Smaller bursts of table writes.** On the machine of its own, at 110,000 for 20 s:

| Written and synced at once | Saves over 5 ms | p99, ms | Flushes, µs |
| --- | --- | --- | --- |
| 1 MiB, as before | 857, 521 | unanswered, 149 | 16.2 (the machine's first run), 8.8 |
| **256 KiB** | 342, 187 | 51, 53 | 9.7, 9.2 |
| No sync at all, which is unsafe | 384, 374 | 105, 330 | 8.2, 8.3 |

A store that must write fast still uses up to 1 MiB, since each burst waits for a sync. The number of saves over 15 ms was 13 to 18 in all six runs, so **those were not the flushes' doing**, as I had assumed. They were
[a bug in the pool of segments](bugs/save-waits-for-a-whole-segment.md).

## What lost, or was not built

| | Gain | Why not |
| --- | --- | --- |
| LZ4's C library ([patch](patches/lz4-in-c.patch)) | Frames at 889 MB/s against 766; blocks of tables at 736 against 778 | About 0.7 µs, for a second compiler's code. Its faster settings write 1 to 13% more. |
| `lz4_flex` without `safe-encode` | Frames 13% faster | About 0.5 µs, for unsafe code that reads clients' bytes. |
| Compressing a block once | About 3 µs (estimate) | The leader's event loop would do it, and that sets the ceiling. On its log writer, every round would wait for two more wake-ups. |
| The leader's applier takes the writes that its loop has made | About 6 µs (estimate) | The loop must copy them. A wrong overlay would then change the leader's store alone, and repairs need identical writes. |
| The leader's applier sends its rows to the followers, beside the log | About 15 µs (estimate) | It is the only way that I see to get near the aim. But followers would check only samples, so a leader's damaged value would mostly replace their sound ones. |

## What is left

- **An applier** has no function above 6%. About two fifths are the store, and as much decoding and running the steps.
- **A save costs 80 to 120 µs** (calculated), mostly for sleeping and waking, so the log's cost follows the number of rounds: 90 µs a booking at 60 × 3 and 50,000 a second. On ext4 without a journal, as here, each save also writes its
  file's inode, because the time of change has moved. That is a fifth of the log writer, and one of its three waits for the disk. Syncing some other, clean file would avoid it, but no file system promises that this works.
- **A young log writes twice its size,** since its segments are filled before their first use. At 60 × 3 a whole run of 60 s falls into that time.
