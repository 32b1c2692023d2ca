# After a rollback to copies made after its cursor, a feed showed halves of transactions

Status: fixed. Found by a model testing the feed.

## How it showed

A cursor was saved, the folders of shard 1 were copied, and an `MSET` wrote to shards 0 and 1. Shard 1 went back to its copies. The feed from that cursor showed the write to shard 0 alone, and went on.

Backups read by the same merge. An incremental or following one added the half to its chain, and `--until` restored that moment.

## Cause

[A cursor notices a rollback](backup-mixes-two-histories.md) by the blocks that it has seen, and these copies have them all. The merge took a shard without a change for one on which the transaction had changed nothing.

## Fix

Each change already names all shards of its transaction. Now a shard on which it changes nothing records a **receipt**, unless the whole transaction only reads.
If a named shard has resolved the timestamp with neither, or has it for a transaction of other shards, the feed ends before that line. A backup takes a new base.
That also covers a move whose source has gone back, if the target is being read. [If it is not](feed-misses-the-target-of-a-lost-move.md), another rule ends the feed.

Receipts are recorded once level 3 is active. A byte at the end of a frame's head says that all of the frame has them, and none is expected up to the end of a frame without it.
The level alone would not tell: a node that restarts at level 3 records old blocks again, while another shard still has its old frames for them.
Readers of 0.2.0 do not look at that byte, and pass over a receipt, which is a change that names no block.

## Copies from before level 3

A model testing the fix copied shard 1 at level 2, finalized, and wrote to both shards. It stopped all nodes, put the copies back, and started shard 1 first. The feed showed the half and went on, and a backup added to its chain.
That came in 4 of 4 runs in which shard 1 got a request before shard 0 was back, and in 0 of 4 in which shard 0 kept running.

The level goes back with the folders, until a handshake raises it again. A frame that the shard writes meanwhile lacks the byte, and ends at the present time. So it excuses every transaction that the shard has lost.
Followers learn the level later than their leader, so the result may depend on the replica that is read. By the code, a replica that is below level 3 records no adoption of a lost move either.

| Way | Objection |
| --- | --- |
| Record receipts at every level. | The fix first did, and caught this case in 2 of 2 runs. But that writes a new format while the cluster may still go back to 0.2.0. |
| A change says that level 3 was active everywhere when it was proposed, and no frame excuses such a one. | Nodes activate a level at different moments, and a proposer would have to know that all have. It changes the format, and was not built. |

That gap closed when [levels 1 and 2 were retired](../retiring-levels.md). An old folder is raised before its node records anything, so every new frame has the byte. A node that still runs 0.3.0 on such a folder has the gap.

## What it does not do

- The cluster itself keeps the half, and so does the new base. See [lost commits](../../docs/disasters.md#lost-commits).
- Nothing is checked in what was recorded before level 3.
- A transaction of which only the token is left ends no feed, and shows in none.
- If no transaction is torn, there is no error. The feed then has the history that the cluster has kept.

## Cost

While somebody reads, about 25 bytes on each replica of a shard that a writing transaction leaves unchanged, and a byte in each frame. The time was not measured.

## Test

On real processes, `feed::rollbacks` and `backup::following::it_adds_no_half_of_a_transaction_that_one_shard_has_lost`. All failed before.
`merge::tests` in `skein-changes` has frames from before level 3, and a timestamp that is used again. Every simulated seed with a reader fails at a false alarm, and the mutant is `NoReceipts`.
`upgrades::a_feed_shows_no_half_…` puts one shard back on the folders of each earlier release.
