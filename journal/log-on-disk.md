# The log on disk, and sharing a disk

Status: current.

**Problem.** Every commit waits for a durable write on two replicas of each of its shards, and on one machine 24 or 180
replicas share a disk with each other's flushes and merges.

The figures come from `crates/storage/examples/load`, on a virtual machine with ext4 (no journal, `discard`) that was
**busy with other work**. Four runs of one binary gave p99s from 9 to 20 ms, so small differences mean nothing.

## Overwriting against appending

Small saves back to back for 4 s. `--append` repeats the loser.

| Writers | Append and `fdatasync`: saves a second, p50, p99 | Direct writes over old blocks |
| --- | --- | --- |
| 1 | 4,400, 0.20 ms, 0.53 ms | 6,600, 0.13 ms, 0.36 ms |
| 24 | 17,500, 1.25 ms, 3.1 ms | 29,400, 0.66 ms, 3.8 ms |
| 180 | 17,600, 8.8 ms, 28 ms | 26,100, 5.3 ms, 41 ms |

Overwriting does half as much again, or more. But its tail was *worse*, which I had not expected.

## Everybody at once

Replicas under like loads need a new segment at the same moment, and 180 of them each queued a megabyte of zeros in
front of the others' saves. Now each byte saved pays for three bytes of zeros (`104e332`). With 180 replicas saving every
12 ms for 15 s, two runs each:

| Zeros are written | p99 | p99.9 |
| --- | --- | --- |
| At full speed | 48 and 57 ms | 117 and 113 ms |
| In step with the saves | 19 and 16 ms | 31 and 27 ms |

Checkpoints and merges fall together in the same way, so they too go at three times the rate of writes unless they are
behind (`d8b4847`). With 24 replicas at 18,750 bookings a second each, which is 150,000 in a cluster of 8 × 3, both kinds
of pacing together took the saves' p99 from 12.6 and 14.8 ms to 7.1 and 10.7 ms. The p99.9 did not move (24 and 35 ms,
against 22 and 38), so this gain is less certain. It costs memory, as rows wait longer: 185 MiB a replica instead of 150.

Background files are synced after each megabyte. I tried 256 KiB, `sync_file_range`, and syncing only at the end; the
machine was too noisy to tell them apart. The disk takes 1.5 GB/s in writes of 1 MiB, so one burst delays a save by 0.7 ms.

Removing a file of 128 MiB held up a concurrent save for 19 to 26 ms. Shrinking it 4 MiB at a time first: 4 to 6 ms.

## The format

- **A page for each save**, however small, because the disk's physical sector is 4 KiB and a torn write must not touch an
  earlier save. So a lightly loaded log grows far faster than its blocks, and checkpoints go by bytes written too.
- **Saves without blocks are not chained.** Otherwise a replica whose base cannot move, and which saves only its clock,
  would fill its disk.
- **A list of segments**, kept off the path of a save. Without it the loss of the newest segment would look like an
  earlier crash.
- **What it cannot tell.** A last save that the disk has dropped looks like a torn write. That is one case of a disk that is older
  than it should be, which a restarting replica assumes anyway. Zeros looked the same, until free space was filled with
  [blank sectors](bugs/zeroed-log-tail-loses-commit.md) instead.

The fuzz target `log` scripts saves and damage, and requires the reader to report the damage or return what was saved.
Ten minutes on one core, 135,000 scripts: no failure. On a 200 MB file system that was filled twelve times, saves and
checkpoints waited and then went through, and nothing was lost.
