# A model's check of the hot sales, and of what came with them

Status: done.

A model that wrote none of the code read [revised parts and loans](hot-sales.md), [script batches](script-batches.md), [saved replies](saved-replies.md), [the quick replay](cheaper-appliers.md),
[carriers](carriers.md) and [the tables' filters](table-memory.md). It then tried them on real processes, on optimized builds from d9c097c2 on, some of them of unmerged branches.
**It found no loss and no wrong answer.** It had four cores of a machine whose load was 60 to 300, so the runs are thin, and say nothing about latency.

## What failed

With `total-order` delivery, which is for experiments, hot sales kept 3 × 5 nodes refusing for over a minute after their faults had ended. That happened in two of two runs with loans.
The same seed passed on d9c097c2 and on a build without loans, once each, on a somewhat quieter machine. The likely cause is that scripts with two hot shards no longer wait in line, and that no chain can form there. That was not confirmed.

## The runs

| Check | What must hold | How much |
| --- | --- | --- |
| [The record](promise-check.md), now with databases, hot sales, pipelines of scripts and `WITHREPLY` | One order explains every reply. The feed and the restores agree. Each replica leads in turn at the end, and has the same data | 18 rounds, 196,114 requests |
| Among those rounds | | 5 upgrades from 0.3.0, one with five replicas and carriers; 17 power cuts that lost unsynced writes on 95 disks; 4 rounds in which no feed kept the quick replay off |
| Crowds run random scripts on hot keys of three shards. Each script also counts up a key, which gives its place in the order | One node of 0.3.0 runs the commits in that order, and gives the same replies and data | 112,318 commits, 11,208 of them in chains of loans, through 291 faults. Three rival operators gave 132 commands. Two runs restored a following backup |
| A lent counter that keeps expiring, beside `BLMOVE` and `XREAD` of lent outboxes | No key ends early or comes back, and each sale arrives once and in order | 6,808 sales, 28 faults |
| Random pipelines of scripts and blocks, beside the same requests sent one at a time, in one run to 0.3.0 | The same replies and data. Resends and `WITHREPLY` repeat the first reply | 32,399 requests, 19,851 resends |
| Tables of each release on the other's program, through snapshots and damage, with 16 MiB of memory | Lookups, scans and ranges give what was written | 2 runs, of 180,000 keys. They mostly read one replica |

Five more rounds of the record then ran on ce0a81e6, which has all of these changes, and held. They had 85,257 requests, 404 of them in chains of loans, an upgrade from 0.3.0 and 18 restores. None had `total-order` delivery.

A liar between the clients and the cluster told eleven new kinds of lie, such as another seat in the list, or two neighbours of a pipeline swapped. The record caught each kind, though not every lie, since some change nothing.
The checks of crowds and of the lent counter also failed when their records were falsified. Those of pipelines and of tables were never made to fail on purpose.

## Suspicions that came to nothing

| Suspicion | Why not |
| --- | --- |
| A revision that drops the second of two opposite adds breaks another transaction's escrow | A claim bounds the sums of its negative and its positive adds apart |
| A loan passes a move of its key, since it ignores its claim there | Locks on slots go by the whole lock |
| A lent collection is laid out differently at the decider | Its pages depend only on its key and its operations |
| A refreshed share is logged without its spans | So is every proposal, and only its proposer withdraws |
| `pcall` cannot catch the `WRONGTYPE` of an `LMOVE` that no longer reads its destination | The run is then stale, and the next one sees the type |

## Faults of the checks

- The search placed a transaction at once if it changed nothing. That is wrong for a write whose reply is dropped, and gave one false alarm.
- It ran out of time on three groups of clients, which are therefore not judged. They had many resends that could pass each other, or lost replies to `SPOP`. The clients now send fewer of the first, and sales no longer use the second.
- `EXPIRE … GT` with the same lifetime differs in a pipeline, rightly, since both commands then have one instant.

## Not tried

Full disks, S3, the healer, forced recoveries, and the folders of levels 1 and 2. The check of crowds does not ask whether a decline was true, which only the record does. Pacing and the choice of leaders were in the builds, but their code was not read.

## On the release build

Five more rounds ran on a release build of 35a15d62, with 233,605 requests. They had hot sales, an upgrade from 0.3.0, and outages beside carriers. Four held at once.
The fifth had `FLUSHALL`s, and the checker's model of the feed did not know the op `flushdb`. Once it did, the same record held.
