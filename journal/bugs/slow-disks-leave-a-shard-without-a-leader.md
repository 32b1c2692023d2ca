# A shard whose disks all take over a second to save has no leader

Status: open.

## How it showed

In [the check of the promises](../promise-check.md), the machine's one disk was overloaded, and every node's syncs took about 1.3 s. The shards kept no leader until that passed, and refused reads and writes.
All replicas were up and in touch, and every save ended. `skein status` showed the time of the syncs, but its advice was to check the network.

With a delay on each of a shard's three disks, it serves at 0.9 s for a save, and not at 1.05 s. About a second after the disks are fast again, it serves. Nothing is lost. 499dc03 behaves alike.

A stall of the machine's disk [probably failed a run of CI](../stricter-checks.md#a-stall-of-the-machines-disk) in this way.

## Cause

A save that has taken a second counts as hung (`log_hangs` in `crates/protocol/src/group/health.rs`). A leader steps down once a majority has not answered through its disks for that long (`tick_leader`),
even if nobody could take over. A candidate gives up once its own save has taken that long (`tick_candidate`). So the same follows if only a majority of the disks are that slow.

## Fix

None. The limit would have to grow with the saves that do end, as the time for a round of recovery does. But the same second bounds how soon a shard without a majority refuses requests.

## Test

`testing/known-bugs/slow-disks-leave-a-shard-without-a-leader.py`, which is expected to fail.

## Cost

None.

## Attempts that failed

**A limit that follows the replica's own saves.** If its last two saves had each taken over a second, a replica allowed a second plus twice the shorter one before it stepped down or gave up a campaign.
It also counted as unfit, so that a leader with a hung disk still gave way to a sound follower after a second, and not to a slow one. In the simulator, with one write and one read a second for a minute:

| Slow disks | Save | Seconds with a leader | Reads answered | Writes answered | Leader steps down after its followers die |
| --- | --- | --- | --- | --- | --- |
| All three, with or without the change | 0.9 s | 60 | 60 | 15 | 1.1 s |
| All three | 1.1 s | 60 | 60 | 6 | 3.0 s |
| All three | 1.3 s | 60 | 60 | 3 | 3.8 s |
| All three | 2 s | 49 | 49 | 49 | 5.2 s |
| Two | 1.1 to 2 s | 0 | 0 | 0 | |

Refusals are not counted as answers. Without the change, all rows but the first have no leader. So it brought back reads, but few writes at 1.1 and 1.3 s, which was not traced. And it did nothing where one disk is fast, for that replica keeps the short limit.
It also kept a leader without a majority for up to five times as long, and [the promises](../../docs/promises.md) about refusals rest on that time. It was dropped. A whole fix would have to tell peers of each other's save times, and lengthen those promised times with them.

## Review

A second reader ran the script with a debug build on a busy machine. It showed the bug in 15 runs of 15, nine of them with three clusters on one core. With saves of 0.5 s it reports that the bug is gone, which fails CI.
It needs `cc`, as the build does, and a binary that is linked dynamically with glibc. If the library is not loaded, it also reports that the bug is gone.
