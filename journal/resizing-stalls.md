# Stalls while a cluster is resized or backed up

Status: current.

**Problem.** Growing from 8 shards to 12 and back [had a p99 of 256 ms](release-build-figures.md#resizing), with stalls of up to a second that nothing explained. A full backup took the p99 from 28 to 102.

## Finding them

For each stall, `scripts/resize-under-load` now gives the nodes' own pauses, the longest of a probe's syncs and sleeps, the disk's traffic and the traces. Its first version was up to 5 s off, because it took the bench's first line of progress to come at 5 s.
The same cluster with its folders in memory had a p99 of 25.5, which put most of the blame on the disk. All 36 nodes share one.

| Cause | How it showed | Change |
| --- | --- | --- |
| A shard that had given away a fifth of its data compacted the rest, again and again | The disk wrote 511 MiB/s on average, and later 319 to 348 | [Tables of vacated slots are purged](../crates/storage/src/store/vacated.rs), which writes next to nothing |
| A move kept its rate however slow the disks were, and made up for each stall | Saves of 232 ms and write stalls of 862, and later 57 and 78 | The gap between loads grows with the square of their lateness, up to eightfold |
| Measuring slots grew a hash set under a lock of the memtable | Turns of 86 ms even in memory, and stalls as removals began | It copies a stripe, and lets go |
| Beside one very busy slot the planner moved crumbs | 729 pieces, and later 177 | A step moves at least 1.25% of a shard, or less beyond 20 shards |

The first three were measured only together. I had suspected the leader's throttle and the deleting of rows, and changed neither.

## Figures

Each is one run of `scripts/resize-under-load grow 36000 SECONDS 8GB`, on a fresh machine with 32 cores. "Withheld" is the processor time for which it waited for its host. Every audit was clean. Waits are in ms.

| Build | Seconds | Withheld, s | Shrunk at, s | Unanswered | p50 | p99 | Longest | Pauses: median, p90, longest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 32a0366c | 125 | 7 | 175 | 7 | 21.9 | 220 | No answer | 35, 75, 278 |
| The same, in memory | 85 | 14 | 161 | 0 | 17.1 | 25.5 | 223 | 23, 27, 34 |
| The first three changes | 180 | 18 | 245 | 0 | 21.6 | 84.4 | 342 | 26, 44, 232 |
| All four, and other work up to f1ff4be3 | 180 | 301 | 201 | 0 | 26.7 | 65.2 | 295 | 47, 75, 158 |
| Up to 2f18ae8e | 180 | 21 | 204 | 0 | 20.1 | **36.9** | 170 | 33, 49, 62 |

The third run had stalls of up to 280 ms in which no node paused and no trace was slow. The last run had some too, of up to 156 ms. [The pauses of the pieces](bugs/moving-slots-pause.md) cause such stalls.

**So the p99 is within 50 ms, in one run. The pause is still over 30,** and 42 short stalls remain. The load ended before the last removal did. The rebalance takes 49 s instead of about 30.

## An overloaded shard

`scripts/resize-under-load hot RATE`, once each.

| Rate | Withheld, s | p99 before | The rebalance took, s | p99 after |
| --- | --- | --- | --- | --- |
| 90,000 | 9 | 46, so barely overloaded. The moves then had 4.7% of the run's bookings refused | 17 | 31 |
| 105,000 | 258 | Refusals | 53 | The load had ended |
| 105,000, with the rule below | 15 | 74. The moves then had 9.8% of the run's bookings refused | 38 | Under 50, but only 2 s of load were left |

The second showed a fault of the new pacing: loads also wait behind an overloaded source's own clients. Those no longer count as late. No test covers that rule.

**A cure within a minute is therefore shown only for a shard at its limit.** And things get worse before they get better: the source's queue grows while it copies.

## Copying fast

Controls conflict, so a shard commits one in a round trip. With 512 KiB in each, a pair copied 100 to 160 MB/s on 1 ms links, and a restore loaded 175. I tried 1.5 MiB.
In memory, on a machine at a load of 70, single runs gave 117 and 202 MB/s for a move, and 123 and 240 for a restore. A host that withheld 153 s gave 143 and 75.
A quiet host gave 117 and 143 for moves, against 99 before, and 140 for a restore, against 175. Those were different machines. Fast moves keep the larger loads, and restores do not. **Both miss 200 MB/s,** and the round trip is not the only limit.
[Four times as much in flight](patches/deeper-copies.patch), or no pauses in the throttle, made no difference that showed in that noise.

At 330 nodes, fast moves left slow followers of their targets behind the log, so that they had to be rebuilt. A leader now takes no rows while a follower that makes progress is 32 MiB behind.
And each node's status there had 79 kB of moved ranges, so tools now ask only about eight shards for the whole map.

## Backups

A fixed default rate would slow the backup of an idle cluster for nothing. So a node sends 16 MB/s if its shard has 1,000 transactions a second, and faster in proportion if it has fewer. Reads do not count.

`scripts/resize-under-load backup 60000 14 900MB`, in turn with `none`, with 7 s withheld in all. The backup ran from 5 s until the load's end. Its own process is not in the CPU.

| | Cross-shard p50 | p99 | The nodes' CPU, µs |
| --- | --- | --- | --- |
| None | 20.8, 20.2 | 35.4, 29.1 | 229, 225 |
| A full backup | 22.3, 21.3 | 34.4, 34.7 | 220, 220 |

## The two errors of `restore --until`

[The check that met them](promise-check-earlier.md#what-failed-at-4f91da50) did not keep their messages, so their cause cannot be proved. I repeated its conditions but for wrong clocks: 40 faults of leaders, 22 kills of the following backup, two other backups, moves, and two shards added and removed.
The archive had no gap. Of 31 restores, 29 gave the right moment. The other two had asked for a time before the first base was complete, and said so.

The code shows one more way. If a leader's clock is ahead while a base is taken, that chain's first moment is as far ahead, and earlier times get the same error.
