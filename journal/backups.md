# Backups, restores and exports

Status: current.

## The problem

The only backup stopped every node. A mistaken `FLUSHALL` was permanent, and the wallets could not be summed at one moment. Going back to copies of the folders also gave one cluster
[two histories](two-histories.md), with three bugs that no rule inside a shard could close.

## The choice

A backup is a base and the changes since before it began. The alternatives below were weighed, and only the one for the HTTP client was built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What is in a base? | Rows, in pieces of about 32 MiB, each from the latest checkpoint | One pinned snapshot's tables for each shard | No long pin holds disk space, a failover or a move costs one piece, and the archive does not depend on the store's layout. But a later base shares nothing with an earlier one. |
| Who applies the changes? | `skein restore`, slot by slot, before it sends anything | The new shards, from numbered chunks | Each key is sent once, so a fill can be repeated or reordered, and adds never reach the log as deltas. `skein export` uses the same code. |
| What keeps a part from being seen? | All shards close, and open in one transaction | Filling the folders of stopped nodes | It works over the network, and replicas get identical writes. |
| How is a used cluster told? | It is closed, and then a checkpoint must have no key or token | `DBSIZE` | A write could follow the count. And a token that has outlived a `FLUSHALL` would answer a resend whose effects the restore has left out. |
| What does `--until` compare? | Each transaction's own wall time | Its timestamp | A new leader's timestamps start about 100 ms ahead, and one fast clock pushes all shards' ahead for as long as it was wrong. |
| How do commands share a place? | Each writes only its own folder | One catalogue, with a lock | A lock outlives a killed command, and a folder has no conditional write. |
| Which S3 library? | `object_store`, on the `hyper` that was there already | [The same on `reqwest`](patches/s3-on-reqwest.patch) | That worked, but brought a licence that `cargo deny` refuses. |

The library would assume Amazon's address and ask the network for credentials. Both must now be given, so instance roles cannot be used.

## Figures

The release build of 624a8466, on one machine of 32 cores at a load of 70 to 220 from other work. [Later runs](release-build-figures.md#backups-and-the-feed) had a machine to themselves.

`scripts/backup-drill --rate 3000` ran once, on 4 × 3, through 31 kills of leaders and 31 moves. The bounds are the seats that ordinary reads showed as sold before and after each backup.

| Backup | Kills and moves meanwhile | Shards | Bookings that passed the audit | Bounds | Resends told "booked" |
| --- | --- | --- | --- | --- | --- |
| Full | 3 and 3 | 3 | 28,843 | 4,451–31,091 | 493 of 498 |
| Incremental | None | 6 | 93,811 | 92,545–97,758 | 498 of 499 |
| Full | 2 and 2 | 1 | 262,831 | 230,637–267,705 | 499 of 500 |
| Full | 2 and 2 | 5 | 433,721 | 399,893–442,336 | 495 of 500 |

No resend changed anything. The other twelve got an error, as a booking does that began again at a new fare. A later run at 1,500 a second tried such bookings' further tokens: all 1,988 resends were told "booked", 29 of them that way. In the first run, all nodes and the following backup
were killed at once. That lost 0.43 s, and the 597,206 bookings passed the audit.

| Measure | Result | Goal |
| --- | --- | --- |
| The nodes' CPU for a booking without and with `--follow`; 4 × 3 at 10,000 a second; three simultaneous pairs | 239 and 257 µs, 234 and 248, 267 and 298: 6 to 12% more | Under 5%: missed |
| The following backup itself | 10 µs and 280 bytes a booking | |
| Backing up one shard of random 4 KiB values | 105 MB/s on the shared disk, 260 in memory-backed folders | 200 MB/s |
| Restoring it to three replicas, while loading | 47 and 120 MB/s | 200 MB/s: missed |
| Six million counters, on the shared disk | 10.3 s to back up, 8.5 s to load | |

What copying a base costs the main job was not measured. Its thread has a low priority.

I guessed that fills of 512 KiB were too small. Side by side, 1.5 GB took 39.7 s with those, 40.2 s with 1.5 MiB and 39.0 s with 4 MiB. In another run no thread of a node was over 40% busy. The leader's throttle
is the next suspect: it allows 2 MiB of uncommitted large work, and rests as long as it works, although a closed shard has no clients to protect.

## What is left

- A plain backup that comes later than `keep_changes` after the last copies everything.
- An export held one slot's collections in memory, and a restore one slot's changes. That is [fixed](bugs/slot-must-fit-in-memory.md).
- While a leader's wall clock is ahead, its transactions end any `--until` that lies before their time. That errs on the early side.
- No checker of the simulator knows backups. It has directed tests of a restore's steps, and the replay has a model of its own.

## Cold copies

A restored cluster has a new id, so it refuses every earlier folder, and the manual no longer offers copies of the folders as a backup. They remain the only way to undo an upgrade.
The three bugs, and their tests that are expected to fail, still hold for that. The manual had this way out.

## A folder from before a restore

After a restore, never start a node on the folder or the `cluster.toml` that you replaced. Replicas without new commits accept its outdated metadata, and all replicas do if it has no commit newer than the backup.

If one has run, stop its node and move the folder aside. Give the node its latest folder, or start it empty. Leave any server stopped that the restored `cluster.toml` does not list. Three symptoms can remain, and the shard
may ask for `skein confirm-not-restored` after each cure.

**A node stops with "another process has started",** although none has. Start it again.

**A server stops with "this server has been replaced",** by a successor from before the restore. Keep its folder, which may have the only copy of some commits, and force nothing.

1. Make sure that the successor is stopped for good. **Do not go on if it was added after the restore, or has served since.**
2. In the stopped server's entry in `cluster.toml`, set `generation = "N"`, where N is what `echo $(( ($(date +%s) + 1) << 28 ))` prints.
3. If the cluster is locked, run `skein issue-cert` for that server, and install the file.
4. Copy `cluster.toml` to every server, and start that one on its own folder.

**The status says "most of this shard's disks were lost",** and a node has logged "has run on another disk since it last used this one". Start every node, and run `skein unsafe-recover`, first without `--accept-data-loss` to check
that it leaves out no node. It loses nothing if all of these hold:

- a majority, including that node, is on the folders that it has used since the restore;
- no copy of those folders has run;
- no node is on a folder from before the restore.
