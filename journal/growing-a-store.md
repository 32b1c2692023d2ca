# Writing a history straight into the tables

Status: current.

**Problem.** The target has 2 TB, which is 15.6 billion small rows. `skein bench --history` [loads them at 7 µs of CPU a key](table-memory.md), on each replica. On 90 shards that is 20 minutes,
and the budget for machines allowed 25 minutes in all. The loading has no hot spot: a key passes the frontend, the log, the applier, a flush and one or two merges.

| Option | Outcome |
| --- | --- |
| Deeper pipelines in the loader | It would use both cores, but the CPU alone takes 6 to 10 minutes. |
| Blobs of 4 KiB | [Too few keys](a-full-store.md) to slow a lookup. |
| Load one replica, and copy it | The same time, and then a copy. Shards cannot share one, since their keys differ. |
| One sorted run, written directly | A lookup would ask one run, where a real store has about a hundred. That would flatter. |
| **The runs that the policy would leave, written directly** | Chosen. None of the others was built. |

**Decision.** `skein-grow` works on a stopped node of a new cluster. It cuts the loader's rows into flushes of the usual size, and plays them through the store's own filters and compaction policy, by their sizes alone.
Then it writes each resulting run once, with the store's own table writer. Each replica does so for itself, so nothing crosses the network. `skein bench --history` finds its marks, loads nothing, and audits as ever.

Each shard gets another head start, so that their next merges are spread out as after years of use. `--merge-due` leaves the large merges undone, for a test beside one.

## Its gain, and how the store differs

One replica with 1.4 GB and `memory` at 64 MiB, on a busy machine. Each store then had three sales of 10 s at 2,000 a second, with clean audits.

| | Loaded | Grown |
| --- | --- | --- |
| Seconds; of CPU | 96; about 66 | 15; 14 |
| Tables, MB | 1,461 | 1,386 |
| Runs; those that share no filter | 80 to 97; 7 | 98 to 118; 6 or 7 |
| Index on disk, MiB | 32 to 34 | 33 to 38 |
| Read calls a booking | 2.0, 2.0, 1.9 | 2.1, 1.8, 1.9 |
| CPU a booking, µs | 178, 152, 151 | 178, 172, 192 |

At 21.8 GB and 175 million keys, servers of three cores took 76 to 87 s, and those of two 94 to 133. That is 0.9 to 1.2 µs of CPU a key. The two ways were not compared at that size.

- **Kinder:** the tables are 5% smaller. I put that down to the rows' versions, which are all zero. No table is being merged at the start, and there are no spare files.
- **Harsher:** the page cache and the memory for indexes begin empty. The node rebuilds its shared filters first, and scrubs all its tables during the first 25 minutes. A shard's replicas have the same runs, and so merge at about the same time.
- **Neither way** leaves the former versions of wallets that years of sales would, nor any tokens.

## Auditing ten minutes

Worker 0 used to read back every key. For 94 million bookings that is 260 million keys and about 30 GB, through one machine's network. Now each worker audits the trains that it drove, and sends its findings with its record.
Worker 0 checks only the accounts, which need all records. The checks are the same. The old way was not timed at that size.
