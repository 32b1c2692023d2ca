# Our engine against RocksDB and fjall, at 200 million keys

Status: a record of measurements. The engine that it chose is still in use.

**Problem.** The case for [an engine of our own](storage-engine.md) rested on 30 s with ten million keys. The test that it was set: it stays only if whole nodes
hold a rate at least 25% higher than on the best existing engine at 200 million keys, and if it meets five goals for repair, faults, space, density and bytes written.

**It passed the first half, and at first missed one of the five goals**, the halving of bytes written. It was kept all the same, for the reasons [at the end](#the-choice).
That goal has [since been met](bytes-written.md), on one shard for 270 s: a booking writes 47% of what it did. In older stores it is 51 to 62%. **The comparison is from before that change.** Only the dense run [was repeated](#again-with-shared-filters).

## The engines

The rivals are in `c67239a`, behind the store's interface, and were removed in `acff0b4`. Both keep our hash memtable and row cache, which had [beaten their own](storage-engine.md), have no write-ahead log, and ingest
each checkpoint as one sorted file. They have LZ4, 12-bit Bloom filters held in memory, a block cache of 1.25 GiB, and keys in the order of slot and name, which suits their prefix compression.
RocksDB 11.8 ran with leveled and with universal compaction. For fjall it is `lsm-tree` 3.1, its engine without the log.

They were spared dropping dead tokens, scrubbing and compressing the log, all of which ours did. They had no snapshots, and no way to read ahead on a follower. A read that missed RocksDB's block cache went to
the pool of threads even if the system had the block, for RocksDB cannot ask. That may have cost it some of its tail.

## The runs

One shard of three, each replica on a virtual machine of its own (AMD EPYC), held to two cores and 4 GB with the page cache, and `--memory 2GiB`. That is the target's size of server, but one shard has no cross-shard
bookings. All ran side by side, so each engine had other machines, and those differ by up to a factor of two. The hosts withheld 0.1 to 0.5 of a core from most.

```sh
churn db0:6379 fill 200000000                  # crates/client/examples; on four cores; then a restart with nothing cached
churn db0:6379 change 200000000 2000 1810 &    # overwrites, deletes and expiry
skein bench --connect db0:6379 --riders 667000 --archive 2GB --rate 6000 --archive-reads 1000 --duration 1800s
skein bench --connect db0:6379 --riders 667000 --archive 2GB --rate 8000    # then 10,000, 12,500, 16,000, 20,000, 25,000
```

Each figure in a list is one cluster. A range is over all replicas. Ours is `541e166`, before it was rebased.

| | Ours | RocksDB, leveled | RocksDB, universal | fjall |
| --- | --- | --- | --- | --- |
| **Highest rate that held for 60 s** | **10,000; 16,000; 20,000** | none; 8,000; 8,000 | 10,000; 12,500 | none |
| p99 at 16,000, ms | 61; 31; 40 | 1,100; 1,040; 500 | 51; 1,060 | |
| CPU a booking at 16,000, µs | 155; 177; 113 | 191; 267; 293 | 173; 243 | |
| 30 minutes at 6,000: over 50 ms | 0.09%; 0.29%; 0.12% | 1.2%; 0.30%; 0.22% | 0.20%; 0.02% | 21% |
| p99 and longest wait, ms | 26, 106; 34, 234; 28, 114 | lost; lost; 33, 200 | lost; lost | 8,990, no answer |
| Cores that a replica used | 0.47 to 0.71 | 0.74 to 0.97 | 0.63 to 0.83 | 0.70 to 0.91 |
| Its own memory at most, GB | 1.9 to 2.0 | 2.6 to 3.8 | 3.3 to 4.0 | 3.1 to 4.0 |
| Store before and after, GB | 8.4, 12.3 | 5.4, 8.5 | 5.4, 8.6 (once 14.5 between) | 6.5, 9.5 |
| Written meanwhile with the log, MB/s | 10 to 15 | 20 to 24 | 10 to 14 | 24 |
| Filling: seconds, GB written by a replica | 310 to 332, 28 | 347 to 367, 40 | 332 to 354, 27 | 473 to 507, 32 |
| Restart with nothing cached, s | 0.6 to 1.5 | 1.5 to 2.8 | 1.7 to 2.6 | 1.0 to 2.3 |
| To build | no more | 42 minutes of CPU, a C++ compiler and libclang | the same | Rust only; not timed |

The benchmark did not yet report a p99.9. The share over 50 ms, which is taken from its progress lines, puts it near 50 ms for ours and for RocksDB alike. Every audit that ended was clean.

**What went wrong.**

- **RocksDB outgrew the 4 GB** in all five clusters, during the audit or just after. Nodes thrashed or were killed, and four of the five results were lost. I suspect the C library's allocator, and so my set-up
  more than RocksDB. Its rates are from a second try with 6 GB and `MALLOC_ARENA_MAX=2`, the first of them right after a restart.
- **fjall had a follower fall behind the log during the filling**, in both clusters, and without snapshots it never came back. It also cannot tell whether a read will wait, so cold reads ran on the event loop. I stopped one cluster after five minutes, with 13% over
  50 ms. These runs show that fjall is not ready as it is, and not how fast it could be.
- The rates are noisy. One cluster of ours missed 12,500 to 20,000 with p99s of about 60, and one of RocksDB missed 10,000 and held 12,500, and the other missed 16,000 by half a millisecond.

## The choice

The median of ours is 16,000, and that of RocksDB's better form 11,250: **42% higher**. That is thin evidence: their ranges overlap, and had the run that missed by half a millisecond held, it would be 12%. The CPU for a booking says about the same as the rates, 148 µs against 208 on average. RocksDB takes 30% less room, for ours spends six bytes a key on its locators and has small blocks.

Taking RocksDB for the one missed goal would not have met that goal either, since at best it wrote about as much as ours did then. It would also lose the repair of a range, for it has no way to replace one block; the test on
[a faulty disk](faulty-disk.md), since its Rust binding takes no other file system; and the README's two commands, which would need libclang and twenty more minutes on two cores. So ours stays. To compare them
again, `c67239a` is where to begin.

## As dense as the disks allow

The machines have 24 GB of disk, so **33 GB was not run**. These had the same 200 million keys, changes and load, with more archive. A scrub of the whole store ran at 16 MiB/s from the start, and after about ten minutes a follower was wiped.

| | Store, GB | Bookings: p99, longest | Archive reads: p99 | Rebuilt in | Restart | Own memory |
| --- | --- | --- | --- | --- | --- | --- |
| As above | 14 to 18 | 31 ms, 108 ms: held | 16 ms | 93 s | 0.8 to 1.0 s | 2.1 GB |
| Again | 14 to 18 | 32 ms, 158 ms: held | 17 ms | 171 s | 1.0 to 1.2 s | 2.4 GB |
| With faster merges for garbage (`fbc13a5`) | 16 to 20 | 33 ms, **142 unanswered**: held | 18 ms | 108 s | 1.2 to 2.7 s | 2.3 GB |

The last had 0.42% over 50 ms, against 0.11 and 0.14. Most came in two bursts of 5 to 10 s. During the first, in the rebuild, the leader's host withheld 1.4 cores; I did not trace the second, nor the unanswered bookings.
The audits were clean. A restart no longer waits for the 1.2 GB of locators, which are loaded in the background. The stall of 1,360 ms that was once seen did not come again, and its cause is still unknown.

### Again, with shared filters

Two clusters ran side by side with `9012767`, set up as above. **One held and one did not.** Filling took 372 and 384 s. The second loaded its archive at a third of the first one's speed, for a reason that I did not find, which left it only 27 minutes.

| | 30 minutes, 10 GB of archive | 27 minutes, 8 GB of archive |
| --- | --- | --- |
| Data folder, GB | 17 to 22 | 15 to 19 |
| Bookings: p99, p99.9, longest, ms | 35, 55, 124: held | **77**, 132, 267: **not held** |
| Archive reads: p99, p99.9, ms | 18, 31 | 37, 68 |
| Wiped after ten minutes | A follower | The leader, by mistake: the lead had moved |
| It had caught up after; applied everything after, s | 118; 134 | 170; 198 |
| Own memory at most, GB | 2.2 to 2.5 | 2.2 to 2.7 |
| Open files at most, with the loading | 2,948 | 2,831 |
| Restart of all three, idle and with nothing cached, s | 0.9 to 1.2 | 0.9 to 1.2 |
| Cores that the hosts withheld, on average | 0.1 to 0.7 | 0.2 to 0.8 |

Every booking was answered, both audits were clean, and so were the samples of changed keys. The scrubs read 11 to 13 GB on each replica that was not wiped.

The second was slowest in the three minutes of its rebuild, when up to 95% of a second's bookings took over 50 ms. Every commit then needed both remaining replicas, and the host withheld 0.9 to 1.4 cores from the one that
also lent the snapshot. It had shorter bursts later too. Starved machines are the likely cause, but **these runs do not rule out the store**: the p99 of the first is also a little above the earlier 31 to 33, and memory peaked 0.3 GB higher.
A restart under load was not timed.
