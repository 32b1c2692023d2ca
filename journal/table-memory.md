# Memory for the tables of a large store

Status: current. [Three replicas of 22 GB](#three-replicas-on-machines-of-their-own) meet the aim for reads, and miss those for the waits and the start. The rate is not shown. [The start and the rebuild have changed since](rebooting-and-rebuilding.md).

**Problem.** With 33 GB of [small rows](a-full-store.md) and the default `memory`, a booking made 10 to 16 read calls in place of one. A shard's highest rate was 35 to 53% of an empty store's, and its first
commit after a reboot came after 11 to 16 s. There were four causes.

- A merged run had no filter, and its hash index takes 5.8 bytes a key. From about 15 GB on they did not fit, and each lookup of a free seat read a bucket from most runs.
- A table got memory when it was opened, or never. Records that nobody reads held half of it, and the tables of a snapshot got none.
- The lists of blocks were outside `memory`: 140 MB at this size, and 1.4 GB at ten times that.
- A seek bisected each of about 150 runs on disk.

**Decision.** The engine stays. A table climbs three steps into memory: its filter, its list of blocks, and its hash index. Once a second all steps are ranked by the reads that a byte has spared of late, and the
best get the budget. The shared filters of recent runs count against it too.

## How it was measured

One replica, with optimised builds but no link-time optimisation. **The machine had a load average of 45 to 90 on 32 cores, and lost up to a third of its time to its host.** So counts can be trusted, CPU times only
beside their controls, and waits not at all: at 6,500 bookings a second an empty store had a p99 of 563 ms there.

The full store was `skein bench --history 33GB`: 35.4 GB of tables and 266 million keys, and 37.6 GB by the end. Once a second, random tables were dropped from the page cache until 6 GB remained.
A separate client booked among 667,000 riders, with no audit. "Highest rate" is a closed loop of 1,500 bookings for 8 s, in turn on this store and on an empty one, on four cores. One run of `skein bench` on it had a clean audit.
The old build's rate and read calls were not measured again on this store.

| At full size | Before, on a calmer machine | Aim | Now |
| --- | --- | --- | --- |
| Read calls a booking, in the first half minute after a start | 10 to 16 | 2 | 1.4 to 2.4, beside 1.1 to 1.9 on an empty store |
| The same over ten minutes at 6,500 a second, beside a merge of 33 GB | | 2 | 0.4 |
| Highest rate, as a share of an empty store's | 35 to 53% | 80% | **Not shown to be met:** 46 to 81% in seven pairs of runs of two earlier builds. The last gave 51, 78, 78 and 98%, beside a merge, while other work overloaded the machine and nearly filled its disk. |
| CPU a booking there, as a multiple of an empty store's | 1.5 to 2.3 | | 1.2 to 2.0 |
| p99 in those ten minutes | 35 ms | 25 | **Unknown:** 745 ms, beside 563 on an empty store. None of 3.9 million failed. |
| First commit after a reboot under load | 11 to 16 s, and 13.9 here | 3 s | **3.8 s** at a calmer moment; 9.0 and 11.1 a little earlier, one change before |
| The same with no log to replay | | | 1.0 s |
| Times that each byte was written while loading | 2.0 to 2.9 | 3.2 | 2.5 |
| A cold `SCAN`: read calls; ms | 1,300; 126 to 151 (here) | 500 | 113 to 181; 24 to 113 |

An empty store costs the same, within an error of about 2%. Two nodes, without and with all these changes, took 15,000 bookings a second on the same four cores at the same time, five times for 10 s.
They used 62.5 and 62.7 µs a booking on average. The differences were +0.6, +0.4, −0.8, +3.8 and −2.9 µs.

## Three replicas on machines of their own

These are builds of 2872b213, on virtual machines with shared hosts and a tunnel for a network. A disk has room for 25.7 GB, so **the store has 21.8 GB and 175 million keys, not 33 GB.**
It was [grown directly](growing-a-store.md), with the default `memory`. The page cache could take 6 GB on two cores, and 10 on three. The first row and the killed leader had a build without the compiler's profile.
These are all the runs, and every audit that I read was clean. I did not read those of the first six runs for the rate.

| | Cores | Must | Measured | Met |
| --- | --- | --- | --- | --- |
| Read calls a booking, in the first 70 s after a cold start: at 4,400 a second; at 1,700 | 3; 2 | 2 | 1.6; 2.0. The p99 was 19 and 18 ms | Yes |
| The same over ten minutes | 3 | 2 | 0.4 to 0.5 | Yes |
| Highest rate, as a share of an empty store's | 3 | 80% | 194, 62 and 120%, which is the hosts' noise. CPU a booking was 0.8 to 1.6 times an empty store's | **Not shown** |
| Ten minutes at 6,500 beside a large merge, with 19 GB: p99, ms | 3 | 25, and no minute over 50 | 35. By the minute: 29, 23, 27, 38, 38, **52**, 46, 33, 31, 19 | **No** |
| First commit after all three reboot, under 6,500 a second | 2 | 3 s | 5.0 s | **No** |
| A killed leader, at 6,500 | 2 | A p99 of 2 s | Commits again after 159 ms, with a p99 of 164 | Yes |
| A wiped follower, at 6,500 | 2 | A p99 of 50 ms | One copy of 155 s, and caught up after 170. The p99 was 69, 71 and 60 in those minutes, and then 41 | **No** |
| The first 70 s of a backup, at 6,500 | 2 | A p99 of 50 ms | 42 ms, while it copied 15 MB a second | Yes |

- **The rate** is what a1eb94ba committed of 60,000 offered for 6 s, in turn with an empty cluster on the same machines: 32,400, 22,400 and 31,500, against 16,700, 36,300 and 26,300. The hosts took up to 1.5 cores from a server meanwhile.
  At 8,000 a second a booking took 270 µs against 170, and at 30,000 it took 140 against 102, and only the empty store kept up. So I expect about 70%.
- **An earlier comparison of the rate is void.** It gave 50, 66 and 92% on two cores, but by my mistake only the empty cluster had the release build.
- **The ten minutes** had 42 changes of leader, and no control without a merge. The merge took 0.1 to 0.15 of a core, and the rest of a server about 0.65. I did not separate it from the hosts' noise.
- **The start** took 0.8 to 1.4 s until the replay, and 3.6 s for that. The shared filters were being rebuilt beside it, on the other core.
- **The rebuild** sends about 145 MB a second from the leader, which took it to 1.2 busy cores. The other follower, on which every commit then waits, lost 0.55 of a core to its host. The two causes were not separated.
  The log lasted for the copy. Lending it from disk was [built later](rebooting-and-rebuilding.md#one-copy). Until then a copy that outlasted 32 checkpoints needed a second one, of the tables that had changed.
- **60 shards × 3 on one machine** ran only with 17 MB each, with a load average of 160 on 32 cores. Its audit was clean, and its waits say nothing. [The run with 2 TB](two-terabytes.md) takes its place.

## Each change by itself

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Memory follows the lookups | Read calls a booking with 2 GB and 64 MiB, old and new in turn on one store | 4.8 and 4.8 | 3.4 and 3.9 |
| A filter for each table, and fewer runs | The same, on tables that the old build had written | 3.1 | 1.9 and 1.8 |
| Tables are opened on 16 threads, with their filters | Until the replay begins, cold, at full size | About 2.5 s, with no filter | 0.8 to 2.4 s, with all |
| Fences | Read calls of a cold `SCAN` | 1,300 | 113 to 181 |
| Maps of the runs | Share of the node's CPU that finds tables and asks them, at the highest rate | About 16% | About 12% |
| Lists of blocks are granted | Counted memory with `memory` at 100 MiB, which stands for ten times the size | 150 MB of lists outside it (calculated) | 91.7 MB of the 91.8 allowed |

With 500 MB, 8 MiB and three replicas, a follower that was wiped during the sale made 3.3 read calls a booking, and its peers 5.2 and 5.3. The audit was clean.

The scrub now notes its position after every 256 MiB, and goes on from there after a restart.

The merges' rate now doubles for every four runs above 20, where it lost all limit above 24. No run came to such a backlog with a slow intake, so that gain is unmeasured.

## The filter follows from the hash index

| Option | Why not |
| --- | --- |
| A Bloom filter of the keys' hashes, at 10 bits a key | An old table gets one only if it is rewritten: 33 GB a shard, for hours. |
| One that is made from the hash index at each start, and never stored | A start would read 1.5 GB in place of 0.4. |
| **128 bits for each bucket, from its tags; stored, and made from the index where it is not** | Chosen. It takes 11.6 bits a key, and lets about 1% of absent keys pass. Neither of the others was built. |

It lies between the index and the first footer, so the parity and the file's checksum cover it, and it has a checksum of its own. The fences lie in both footers. Release 0.3.0 skips both, so neither needs a level.
That release was run on such tables: it read them, scrubbed them, and took them as a snapshot.

A table's list of blocks, when it is not in memory, is read eight bytes at a time and unchecked. A wrong place fails the block's own checksum, and then the other footer serves. If both are lost, the whole table is one hole.

## Wrong guesses

- **That the reads were the cost.** With filters they were gone, and the reading thread still took twice an empty store's time. Finding a key's table bisected the tables themselves, at a cache miss a step. Hence the maps.
  They gave less than their share of the profile promised, because the next miss was waiting behind them.
- **That a table with its index needs no filter.** That saved a fifth of the memory, but made a lookup touch the table to learn which it had. The steps now add up.
- **That a test could ask for the indexes of all tables of a family.** One at the border holds few of its keys, and may rightly lose. That test failed once, and now asks for three quarters.

## What stands in the way

- **The rate.** By the code, a booking makes about five lookups that memory cannot answer, and each asks a dozen filters. That is 60 cache lines, spread over 400 MB of small pages. Three quarters of the prefetching function's time
  is on the prefetch instructions, which wait for page walks. Huge pages for the filters, or fewer runs for seats alone, should help. Neither was tried.
- **The start.** Of 3.8 s, opening took 0.8 and the applier 2.3 s of CPU, on one thread. It made 65,000 read calls for cold wallets. And until 2 GB of recent runs have been read into their shared filters, each lookup
  asks 100 tables. Saving the shared filters, or reading the log's keys on several threads, would shorten it.
- **Ten times the size needs more `memory`.** The setting is now kept, but with 100 MiB for this store the seats' filters did not fit, and a booking made 16 to 18 read calls. The node had 430 MB resident.

## Loading, and room

Loading took 29 minutes on that machine, and 1,844 s of the node's CPU: 7 µs a key. In one sample the event loop had 25% of it, merges 21%, flushes 16%, the applier 15%, the log 11% and the frontend 10%.
No function had over 3%, so nothing was cheap to gain. The node was busy for only one core, since the loader waits after every 64 batches.

33 GB of names and values took 36.7 GB on disk, with parity and the reserve. The filters are 1.1% of that. A merge starts only if eight times the sum of its inputs' largest tables is free. By calculation that is 1 GB
for recent runs, and about 3.5 GB for large ones.
