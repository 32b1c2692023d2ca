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

A rollback can still pass for a cursor with edges if, on every shard, the first frame afterwards has more blocks than were undone, or the clocks went back too.

## Test

`a_backup_after_all_folders_were_rolled_back_has_nothing_that_was_undone` and `no_cursor_from_an_undone_history_can_be_resumed` in the cluster tests.
