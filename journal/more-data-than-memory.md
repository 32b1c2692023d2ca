# More data than memory

Status: a record of measurements.

**Problem.** At the target a replica holds 33 GB with 4 GB of memory. The busiest shard takes 6,000 bookings a second, and
1,000 reads of an archive that is not cached, while a replica restarts or is rebuilt.

```sh
skein up --dir /tmp/one --shards 1 --delay 1ms --detach
skein bench --dir /tmp/one --rate 6000 --duration 600s --riders 667000 --archive 12GB --archive-reads 1000 --fault follower-wipe
```

**It has not been run at 33 GB.** The disk had room for three replicas of 15 GB. So each node was put in a memory cgroup of
2 GiB, page cache included, which gives about the same ratio. All three shared the disk, and the machine (32 cores) was
**busy with other work**. Each figure is one run.

| Ten minutes | Store | Load average | Bookings: median, p99 | Archive reads: p99 | A node's own memory |
| --- | --- | --- | --- | --- | --- |
| No fault | 5.5 to 6.9 GB | 15 to 138 | 16.0 ms, 35.7 ms | 20.7 ms | 288 to 512 MiB |
| A follower wiped at 200 s | 14 to 15 GB | 6 to 62 | 15.9 ms, 45.5 ms | 25.8 ms | 380 to 800 MiB |

Both held, with clean audits. Memory rises and falls with merges and with the log that is kept for the rebuild; in the second run
the leader had 523 MiB after one minute and 566 MiB after nine. The tables' indexes (*locators*, see [the storage engine](storage-engine.md)) do grow with the keys, up to the `memory` budget.

The wiped follower was back after 77 s. From the wipe to the end the p99 was 48.6 ms, which is close. The worst seconds were
those of the wipe itself, while the file system discarded 14 GB on the disk that the other two were saving to. Two runs
of a minute or less, in which those seconds weigh more, **did not hold** (133 and 71 ms). Most other slow moments were saves that took 30
to 150 ms on all three replicas at once. One fell together with another user's deleting 4 GB; I cannot place the rest.

With 15 GB, under this load and with none of its files cached, a follower that had been down for 3 s was following again
0.9 s after its start, and had applied everything after 2.0 s (again: 0.8 and 2.2 s). Loading went at 70 MB/s.

## A stall every 30 seconds

Some turns of the event loop took 20 to 60 ms, once 116, with no slow save in them. On each node they came at multiples of
30 s, which is how long the allocator keeps freed memory: it gives it back in whichever thread next frees something.
Now a thread of our own does that first. In the next run, of 92 s, I saw no such turn above 15 ms.

## A rebuild that could go on for ever

The first wiped replica copied 5 GB in 27 s, and then began again. By then it had chosen another peer to fetch the log from, and
only the one that lent the snapshot had kept it. Reading on, I found two more ways to the same end. It counted as
recovered at the tail that the lender had *before* the copy, and then turned to the leader. And the lender kept the log for only 4 s
after the copy, however much had gathered. Now the replica follows the lender to its present tail, and the lender keeps its log (the *loan*) while the replica
fetches (`caa9be4`).

The simulator had missed all three, because its snapshots were taken at the *end* of the copy. They are now taken at the start,
and the test `laggards` fails if any of the three is put back.

There is still a limit. A loan holds 1 GiB of log, or 32 checkpoints, and a copy goes at 200 MiB/s. If a shard writes more than that
during one copy, the rebuild starts over. Here the log files reached 290 MiB during the copy, so 33 GB should fit, though not by a wide margin.

A later release sends no table twice, so starting over is no longer from nothing. With `memory` at 16 MiB, a wiped follower copied 1 GB in 14 s under writes, found the log gone, copied the newer tables in 3 s, and then caught up.
That is one run, on an overloaded machine. Each further copy is shorter as long as the store writes more slowly than the link carries. **A rebuild by one copy is not built:** the log that a leader lends is in its memory,
so it would have to be served from the disk. And a copy that breaks off still drops the tables that it has received.

## The log of a shard with a follower down

The log kept for a missing follower was bounded by the size of its blocks. But a save takes a page however small it is, so a
light load could have filled many gigabytes. Counting pages in the protocol would miss the saves that carry no block. The host already asks for a checkpoint for every
64 MiB that it writes, so the kept log now spans at most eight checkpoints.

Three shards, with a follower of the first and all of the third down. One client set a key at a time, about 1,100 a second, one
wrote across the first two shards, and one was refused by the third. The first shard's leader:

| After | 60 s | 140 s | 200 s | 400 s | 600 s |
| --- | --- | --- | --- | --- | --- |
| Log files, before | 271 MiB | 552 MiB | 783 MiB | | |
| Log files, now | 292 MiB | 591 MiB | 591 MiB | 591 MiB | 607 MiB |
| Memory, now | 27 MiB | 39 MiB | 42 MiB | 45 MiB | 45 MiB |

The second shard's leader stayed at 79 MiB of log and 16 MiB of memory.

## Smaller decisions

- **Keys that are not cached are fetched by a pool of threads, whatever the store's size.** Asking whether a block is cached costs no more than reading
  it, and after a reboot a small store is cold too.
- **A follower reads ahead.** Its first read that must wait has the disk start on the keys of the whole batch. I did not measure this alone.
- **Replicas' checkpoints are staggered**, by periods that differ by up to a quarter either way. Nor this.
- **A flush loads 32 rows at once**, so that their cache misses overlap. In `examples/load`, side by side, a booking took 15.9
  and 16.0 µs of a replica's CPU instead of 16.6 and 16.2. I first measured three times that gain, because one of the builds had huge pages. A row cache
  of 1 MiB instead of 8 gave another 0.2 µs, which is within the noise, and was not kept. The largest cost left is the miss in
  the memtable's index on a write, which each stripe's lock keeps from overlapping with the next.

## On three machines of their own

Later each replica had a two-core virtual machine, with 24.5 GB of disk and a memory cgroup of 4 GB, page cache included. The store was
**20 GB**, of which 19 were archive: not 33, but all that such a disk takes. The load was as above, for ten minutes, over a real network
with no delay added.

| | Bookings: median, p99 | Archive reads: p99 | The wiped replica | A restart with nothing cached |
| --- | --- | --- | --- | --- |
| `f040f09` | 13.5 ms, 123 ms: **not held** | 68 ms | never came back | 2.8 s |
| `ee23c25` | 13.7 ms, 47.3 ms: held | 24.6 ms | back after 357 s | 4.3 s |

Both audits were clean. In the first run the restart came while the wiped replica was still away, so the shard also refused work for 4.5 s.
A node's own memory peaked at 1.6 GB, while it kept the log for the rebuild.

**The limit that I had thought far enough away was not.** This network carries 60 to 85 MB/s between two machines, so the copy took
five minutes and outlasted the loan. The second copy had no room beside the first, and failed over and over. But tables never change, and
the two copies had nearly all in common. Now the receiver names the checksums that it has, and those are left out. The second copy took
25 s. That converges for any size, provided that it comes from the same peer.

**Loading left a follower behind** within seconds, three times out of three, for a shard goes as fast as its majority. The follower then
copied snapshot after snapshot, while the lender kept both the tables that it was sending and those that it had merged them into: 21 GB
for a store of 14, and once a full disk. The loader now waits for a follower that lags (`d27c507`). Its first form overlooked one that had not
yet acked to a new leader; the present one has been run only up to 1 GB a shard. Loading went at about 70 MB/s for one shard.
