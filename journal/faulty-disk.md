# The real log and store on a faulty disk

Status: current.

**Problem.** The simulator stores into a map, and the crash tests only killed a process, which loses nothing that was not synced. No test would have noticed a missing sync.

## How

A FUSE file system or a block device that drops writes would need privileges, and take seconds for a seed. So in tests the storage crate gets [another `std::fs`](../crates/env/src/fs), which shows each call to a model of what
POSIX promises and no more. The files are real, and after a power cut the folder is filled anew from the model. The program that is shipped has none of this. [The simulator's page](test-equipment.md#a-faulty-disk) lists the faults and the checks.

The store's threads are real too. That tests their races, and costs repeatability.

## What it found

| Bug | Seen in | Fix |
| --- | --- | --- |
| A kill during the very first start left the data folder's own name unsynced for good, and a later power cut took all of it | 2 of 600 seeds | Sync the parent first |
| A kill after a rename in the quarantine, and then a power cut, left a folder in the way of every later quarantine | 1 of 1,000 | Sync those folders at each start |
| Two torn saves of the same blocks could add up to the first, after a start had found it missing. It had never been acknowledged | 2 of 100,000 | Erase a torn frame's first page at the start |
| **A key read as missing** | 1 of 100,000 | See below |

The last did not come again in 10,000 runs of its seed. Reading the code, I found a race that gives just that: a [repair](repair.md) copies older keys into a run, a purge drops their old rows, and a merge that had
begun before the repair then replaces the run. `a_merge_that_began_before_a_repair_does_not_undo_it` shows it. Now no merge or purge takes effect across a repair. One more seed, of the first thousand,
lost a save before the second fix and has not since. Both were [traced later](#two-failures-traced-later), as far as they can be.

After these fixes (`57e7074`), **seeds 0 to 160,000 all passed**. They had 1.1 million power cuts, 550,000 kills, 40,000 lost or misdirected writes, 580,000 flipped bits and 400,000 repairs of a table. So did 323,000 more; another batch was stopped early, with no failure.

Seeds 0 to 100,000 passed again once flushes [shared filters](bytes-written.md) and spaces had [a second horizon](repair.md#a-repair-that-stood-still). Of five new rules that I broke
on purpose, 600 seeds noticed two. Each now has a test of its own.

In about one seed in 800 the disk dropped the log's last writes after confirming them, and the log took that for an earlier crash. No log can tell the two apart. It is the rolled-back disk of [the promises](../docs/promises.md), which the peers cover.

## Two failures, traced later

Neither seed's number or output was kept, and the threads do not follow the seed. So each suspected cause was put back into the code of that time, and made more likely.

**The key that read as missing.** Each merge slept for up to 30 ms before it took effect, and the disk did nothing but rot and fail reads, at a high rate. Of seeds 0 to 3,000, two in three have such a disk.

| Code | A merge may take effect across a repair | Seeds in which a key was missing |
| --- | --- | --- |
| `57e7074` | Yes, as before that commit | 7 of 3,000 |
| `57e7074` | No | 0 of 3,000 |
| With [stale deadlines](bugs/stale-deadlines-fill-disk.md) dropped | Yes | 3 of 3,000 |
| The same | No | 0 of 6,000 |

So this test does run into that race, with that very symptom, and no other cause shows once the race is closed.

**The lost save.** At `d4dd577`, without the first fix, seeds 229, 413 and 886 of the first thousand lose what they had saved. Without only the second, none of that thousand does. With far more crashes and quarantines,
seven seeds then stop at the folder that is in the way, and still none loses a save. So the second fix did not cure it, and the first bug is the only known one that gives this failure. The two fixes are one commit, so
**the history cannot show whether that seed ran before the first.** The present code lost no save in over 5,000 seeds at those higher rates.

## Does it notice?

I broke fifteen rules on purpose, one at a time, and ran 600 seeds.

| Broken | Seeds that failed |
| --- | --- |
| No sync of a file before its rename; of its folder after; of a table; of the tables' names; of a segment at a start | 347; 180; 194; 8; 14 |
| A block's checksum is not checked | 181 |
| A patch may come from a peer that is ahead; behind; in the middle of a run | 111; at least 11; 39 |
| A patch goes to disk before the checkpoint; does not hide older rows | 5; 7 |
| The peer ignores its horizon, in either of two places | 9; 9 |
| The replica ignores its own | None, but the run hung |
| A repaired run keeps its old range of sequence numbers | **None.** It now has a test of its own |

## Power loss on separate machines

2 × 3 on three virtual machines at 4,000 bookings a second for five minutes, with `--memory 64MiB` so that checkpoints and merges were frequent (`fbc13a5`). The power failed 22 times, 13 of them on all machines at once. The audit of 1,120,117 bookings
was clean, and no node found its disk damaged. 33,037 bookings got no answer in time while the machines were down.

It was repeated in the same way once flushes [shared filters](bytes-written.md) (`9012767`), on two-core machines. The second run followed on the first one's data, with its faults drawn at random.

| Length | Power losses; of them on all machines | Booked | No answer in time | Longest stall | Audit |
| --- | --- | --- | --- | --- | --- |
| 5 minutes | 16; 10 | 1,107,928 | 45,739 | 2.3 s | Clean |
| 10 minutes | 29; 18 | 2,188,359 | 121,663 | 3.4 s | Clean |

No node found its disk damaged. The stalls include the second for which the power stayed off, and with such outages neither run kept the benchmark's bounds on waits. In the second run each machine's threads were sampled, and a merge was
running just before 36 of the 65 times that a machine went down.

## Power loss on one machine

[A cluster test](../crates/cli/tests/cluster/power_cuts.rs) now does the same without virtual machines. Each node of 2 × 3 has an ext4 on a loop device. A cut kills the nodes and shuts their file systems down without
writing dirty pages or the journal. It hits a leader's machine, all machines, or all of them again during their start. A file that is not synced must be lost in some cut, or the test fails.
It needs root or `sudo`, and says that it is skipped where it cannot mount.

45 rounds, with 60 cuts, left the audit clean, and no node found its disk damaged. The test fails if the log's writes are not synced, and if the manifest is not.
A loop device has no cache of its own, so it cannot notice a direct write that lacks its flush. The faulty disk above does.
