# Backups, restores and exports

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
| Which S3 library? | `object_store`, on the `hyper` that was there already | The same on `reqwest` | That worked, but brought a licence that `cargo deny` refuses. |

The library would assume Amazon's address and ask the network for credentials. Both must now be given, so instance roles cannot be used.

## What is left

- A plain backup that comes later than `keep_changes` after the last copies everything.
- An export holds one slot's collections in memory, and a restore one slot's changes.
- While a leader's wall clock is ahead, its transactions end any `--until` that lies before their time. That errs on the early side.
- A backup cannot tell that a cluster went back to copies of its folders. The next one needs `--full`.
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
