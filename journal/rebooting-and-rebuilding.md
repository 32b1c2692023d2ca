# Rebooting and rebuilding a full shard

Status: current. A reboot takes half as long, and one copy rebuilds a replica. **The highest rate misses its aim, and the aims for the waits are not shown at full size.**

**Problem.** [With 22 GB](table-memory.md#three-replicas-on-machines-of-their-own) the first commit after a reboot took 5 s, where the aim is 3. A copy for an empty replica took the sale's p99 to 60 or 70 ms.
And its sender kept the log for only 32 checkpoints, or 230 s of the sale, so a slower copy needed a second one.

## The figures

`scripts/full-shard` on 32 quiet cores, with builds that have neither link-time optimisation nor the compiler's profile. **That disk had room for a history of only 24 GB.** The page cache was held to 6 GB.
These are all its runs, and each audit was clean. Before is 97e478f5, and now is e1953cb5.

| | Aim | Before | Now |
| --- | --- | --- | --- |
| First commit after a reboot with 7 s of the sale to replay: one replica, on two cores with the generator | 3 s | 5.3, 4.8, 5.2 | 2.5, 2.4, **4.0** |
| p99 in the 26 s after a follower is wiped: three replicas of 4 GB on seven cores and one disk | 50 ms | 17.0 | 13.8 |
| p99 at 6,500 a second beside a large merge, for 55 s: one replica on three cores | 25 ms | | 24.1 |
| The same without that merge, for 35 s | | | 21.0 |
| Read calls a booking in those two runs, which began cold | 2 | | 1.9; 2.0 |
| Committed of 90,000 offered for 10 s, on three cores: full, and empty | 80% | | 53,000 of 72,700, or **73%**; 35,100 of 64,800, or **54%** |

- The 4.0 s and the 54% are of one run, in which the cores waited 7.6 s for their host. In the others they waited 0.1 s or less.
- The whole runs with a wiped follower had a p99 of 85 ms before and 22.5 now. That includes their cold first seconds, and I did not trace the difference.
- **The old program kept the bound for a wiped follower here too.** So the miss on separate machines is not reproduced, and is not shown to be cured.
- Nothing was changed for the merge. It cost 3 ms in one pair, which suggests that most of the 35 ms on separate machines was their hosts'. Ten minutes were not run.
  On a crowded machine, at 33 GB, 130 s beside a merge had a p99 of 64 ms, a median of 29 and 1.9 read calls a booking, with no control.
- Merges are as they were, so each byte is written as often. Saved filters add about a twelfth to what flushes write (calculated).
- At 33 GB, on a shared machine whose disk was nearly full, one pair of reboots took 4.0 s before and 2.1 now. Four more attempts failed, since I had not checked that the disk had room.

## The start

Each step below replayed the same 25,000 bookings on 33 GB, on two cores of a crowded machine. The host's supply of memory made some runs take twice the system time.

| | Seconds to the first commit | Seconds of CPU |
| --- | --- | --- |
| Before | 3.9, 4.3, 4.5, 6.1 | 6.2 to 9.6 |
| Many threads look up the replay's keys first | 2.6, 2.8 | 4.5, 5.1 |
| And the shared filters are saved | 2.1, 2.2, 2.7, 3.9, 4.0 | 3.5 to 7.2; of that in the program 1.1 to 1.2, where it was 1.7 to 2.0 |
| And filters and indexes are read past the page cache | 1.9, 2.1, 2.2 | 3.2 to 3.8. The two runs of the row above that lay between these had 3.5 and 3.9 |

- **Preloading.** A cold wallet takes two or three reads, one after another, and the applier made them on one thread. Now up to 16 threads put the records and the absences of each job into the row cache. The applier's own time fell from 2.4 s to 0.3.
- **Saved filters.** Without the shared filters a lookup asks each of 60 to 130 runs, and one table's filter in a hundred lets it pass to the disk. Rebuilding them read 2 GB beside the replay. Now each is saved after every eight flushes.
  A copy names its tables by their checksums, so an old or foreign one cannot hide a key. Earlier releases ignore the files, so they need no level.

| Rejected | Why |
| --- | --- |
| Holding back the store's other loading until the replay has ended | Tried. Read calls rose from 99,000 to 215,000, and from 146,000 to 272,000 with preloading. The indexes that it loads are worth their cost |
| Making the shared filters from the tables' hash indexes | They have only about 26 bits of each hash |
| Not checking the verdicts in a replay | A replica that has stopped at a mismatch must meet it again |
| Preloading while the node's status says `recovering` | Tried. It can say `follower` before the replay has begun. The replay now ends after 16 small jobs in a row |

About 0.9 s is left before the replay. A third of that reads the log, and the rest reads 170 MB of lists of blocks and 400 MB of filters, half of which no booking needs.

## One copy

| Option | Outcome |
| --- | --- |
| Keep more log in memory | 27 minutes of the sale take several GB |
| Read the log's own segments back | They are mostly padding, and recovery needs all the log that it finds in memory |
| Copy the changed tables until few are left | That was the old way. A large merge changes them all |
| **A spool: blocks that leave the log go to a nameless file while a peer copies or catches up** | Chosen. It needs no new message, and may be lost at any time. The log in memory no longer grows fourfold for a copy |

On real processes with 6 GB, at 6,500 a second, one copy took 108 s and used the spool. The replica had caught up 5 s later. The p99 was 42 ms from the wipe on, and 54 before it, on four crowded cores.

- **The new test found another cause of second copies.** A snapshot could reach the goal of a recovery, which was the source's tail before the copy. The replica then asked the leader, which had kept nothing. The goal now moves on during the copy.
- **A busy sender copies at 60 MB/s,** or ten times its intake, in pieces of 256 KiB and past the page cache. The rate is reasoned from a gigabit link, and not tuned. **So 33 GB take over nine minutes under load, where they took about four,** and a shard lacks a replica for that long.
- **A transfer that breaks is resumed** with the same peer, for up to an eighth of the time that it has taken. Only the simulator has run that.
- **Still a second copy:** if the receiver restarts, if the spool outgrows a quarter of the free space or the store, if the sender restarts after the copy, or if a follower that has not restarted gets another leader meanwhile.

The scrub [already kept its position](table-memory.md#each-change-by-itself).

## What stands in the way of the rate

At 13,000 a second on 33 GB, a booking took 90 µs against 68 on an empty store. The difference is flat: about a third is asking filters and finding tables, and about a quarter is the kernel's reading of cold wallets.
The largest single function has 2.4% of the node's time. A seat is looked up twice, when it is read and when it is booked. Remembering absences would save about 3% (calculated), and was not built.
