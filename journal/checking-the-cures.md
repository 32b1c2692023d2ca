# A model's check of the cures after 0.3.0

Status: done. Three of its finds were open when it was written, and have since been fixed and [checked](#a-second-check-of-the-late-fixes).

A model that wrote none of the code read each cure, and tried its suspicions on real processes. It also recorded clients' requests under faults, as in [the earlier check](promise-check.md).
**It saw no lost write or split commit.** It found six faults, and the record showed none of them.

## What it found

| Fault | Cause | How it was found | State |
| --- | --- | --- | --- |
| A `ONCE` block with `SELECT 1` ran twice when it was resent on its connection, and `OUTCOME` said `ABORTED` | The token stays in the database that the block leaves | Reading | Open |
| A script that used the reply of `PUBLISH`, and then called `KEYS` or took from a set of 400, was always refused. 0.3.0 ran it | Probably its run is sent for more records again and again, and never asks for the count | Random pipelines beside Redis | Open |
| A feed reader of 0.3.0 that outlived `--finalize` printed a write of database 1 as one of database 0 | It takes the change of database for an ordinary command | Reading | Open. The runbook says to upgrade readers first |
| After `add-shard`, a `FLUSHDB` ended every feed as if a shard had been rolled back | Two cures met: a shard without slots must record no edit, and that flush was one | Reading | Fixed before it was merged |
| A node that was cut off kept its clients on database 1 waiting, although every shard served | Requests that wait were spared from being disconnected | Reading | Fixed before it was merged |
| A restore within seconds of the stop booked anew two tokens of a client whose clock was 3 s ahead | The lead is estimated from that client's last token, and is short by its age | Staging | The manual now calls it an estimate |

Four of the six lie where a new feature meets another. The refused script first passed for a contended one, and three attempts to repeat it failed, because a `PUBLISH` whose reply is unused counts nothing.

## The record

It had 16 rounds and 279,798 requests, on debug builds from b851b2cd to 0e4a43fa, two of them of unmerged branches. The machine's load was 60 to 380 on 32 cores, so the rounds were thin, and say nothing about latency. All held.

| New in it | How much | What made it fail on purpose |
| --- | --- | --- |
| The same names in several databases, with their flushes, listings and copies | 10 rounds | A block sent to the wrong database; a feed without its `db`; a wrong listing |
| Writes given up by a close, a half close or a lost link, and written again 3.2 s later | Up to 25 a second | Writing again at once |
| Withdrawn commands of pipelines | Only 26 | Calling an applied command withdrawn |
| Two operators who add or remove shards at once | 9 races | Nothing. A few races on 0.3.0 did not meet its known bug, so this is weak evidence |
| Power cuts that undo each file's unsynced writes, but no change of a folder | 39, which undid writes to 113 files | Treating the log's writes as unsynced, which stopped the shard |
| A rolling upgrade from 0.3.0, back, forward and `--finalize`, amid faults | 4 rounds | Nothing |

## What was staged, and held

| Cure | Beside |
| --- | --- |
| Writes judged by progress | Pipelines of up to 50 MB, given up in three ways, directly and through HAProxy. The last write landed within 2.0 s, or 2.6 s through the proxy |
| The feed's order beside `KEYS` | Failovers, moves, TTLs and flushes. The same check fails on 0.3.0 |
| Databases | Redis 8.8's replies, moves, flushes in a move, watches, a wiped and a damaged disk, `remove-shard`, backups, exports and imports |
| Waiting | 35 kinds of request through an outage of 7 s. A block that selects database 1 from database 0 is refused, as designed |
| Counts of subscribers | Failovers, moves and `--finalize` |
| Tokens after a restore | A move, a reboot and a second restore |
| Rollbacks | Five of them, under a cursor and an incremental backup |
| Moves of many ranges at once | Restarts, subscribers, listings, a feed and backups |

It did not try S3, systemd, Kubernetes, the folders of levels 1 and 2, full disks or the job frameworks.

## A second check, of the late fixes

Another model, which had written none of them, tried five late fixes and the withdrawal of pipelines. It used release builds of d9c097c2 and of 0.3.0, with three shards as separate processes on a busy machine.
**It found no loss and no wrong answer.**

| What | How it was tried |
| --- | --- |
| [Withdrawn pipelines](withdrawals.md) | 10,967 pipelines of up to 1,500 commands, blocks and scripts, through 379 faults and 162 orders to move a slot. One or two leaders were killed or paused, or a shard and another's leader. Two of the five runs rolled up from 0.3.0 and finalized. 935 commands were refused for a neighbour's shard |
| [A flush across finalizing](bugs/flushall-across-finalize.md) | 86 clusters that this release founded at level 3, each with one flush: plain, in a script or under a token. 59 had killed leaders, 33 a move, and most a shard whose clock was a minute fast. Keys written in pairs to two databases stayed pairs, and the feed matched. 59 flushes were unanswered when the first `--finalize` returned, and 13 of those committed |
| [A token and `SELECT`](bugs/token-in-a-block-that-selects.md) | 1,500 random blocks, some `ASYNC`, each sent twice and followed by `OUTCOME`. 894 committed, each once |
| [Readers of 0.3.0](bugs/old-reader-mixes-the-databases.md) | Its feed stopped at each of nine kinds of change to another database, and at a `FLUSHDB`. It showed a `FLUSHALL` rightly, and went on. Its following backup left a gap of under a second at each such write, and this release restored it rightly at seven moments |
| Scripts that count subscribers | 1,874 scripts mixed counts with writes, picks and `KEYS`, beside moves and killed leaders. None was refused, and none acted on a guess |
| [A hot script's last write](bugs/last-write-sends-a-hot-script-to-the-line.md) | 19,171 sales with their lines in any order, 2,102 resends and 32 faults or moves, through an upgrade from 0.3.0. Every seat was sold once, and paid for |

Each writer of pipelines owned its keys, so a sequential model predicted every reply. Other clients' reads had to show a fresh prefix of that model, and the feed and a restored backup had to equal the data.
That checker failed when applied commands were passed off as refused. The others were never made to fail on purpose, and the upgrade never went back.

The [case left of overdue writes](overdue-writes.md#what-stays) was tried only in the simulator.
