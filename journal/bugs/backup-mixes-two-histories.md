# After all folders were rolled back, a backup or a feed mixed the two histories

Status: fixed.

## How it showed

A wallet had 100 when the folders were copied. It was charged 30, and backed up. The cluster went back to the copies, as to undo an upgrade, and the wallet was charged 1. The next backup was incremental, and restored 69 where the cluster
had 99. A feed resumed without an error too.

## Cause

A cursor named a timestamp and the shards' origins. Copies keep their origins, and their change logs have no gap: they just jump over the undone time.

## Fix

A transaction's cursor is resumed only if that transaction is read again. Any other cursor has the furthest edge seen of each shard's log, at about 15 characters a shard. A frame with a larger timestamp at that block or before is from
another history. The feed then stops, and a backup takes a new base.

Edges in all cursors would need one rule less, but a transaction's line would be longer, and differ between readers.

Those two rules alone still missed a rollback if the first frame afterwards had more blocks than were undone, or if the timestamps repeated, as when the clocks went back too.
So a cursor also names the ballot that wrote each of those blocks, or its transaction's first. A node sends its log's ballots in front of its frames, and no two histories share a ballot.
A replica whose log is shorter than the cursor's is asked for a tick, which shows whether it is only behind.

The ballots follow the old fields of a cursor, and come only to a reader that asks. So no stored format has changed. The first two rules remain for cursors and nodes of 0.2.0, and for removed shards.
A transaction's cursor needed [one more rule](cursor-misses-another-shards-rollback.md) for a rollback of other shards alone.

## Cost

About 17 more characters in a transaction's cursor, and as many for each shard in the others. An answer can wait some milliseconds until the node has published its ballots.

## Test

`a_backup_after_all_folders_were_rolled_back_has_nothing_that_was_undone` and `no_cursor_from_an_undone_history_can_be_resumed` in the cluster tests.
For the ballots, `a_rollback_is_noticed_although_the_timestamps_repeat` there, and `another_history_is_noticed_although_all_its_timestamps_are_the_same` in `skein-changes`.
