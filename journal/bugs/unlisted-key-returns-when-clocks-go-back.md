# A key that `KEYS` had left out returns when the clocks go back

Status: open. Found by a model testing [Unix deadlines](../outages.md).

## How it showed

150,000 keys had a `PXAT` half an hour ahead. All wall clocks of their shard were set an hour forward. `DBSIZE` counted none of the keys, and `KEYS login` was empty. Then the clocks were corrected. `GET login` gave its value, and `DBSIZE` was over 100,000.
The manual promises that no wrong clock brings a key back. It needs level 5, and a key that the background has yet to delete.

## Cause

Any other command deletes a due key before it reports it missing, so `GET`, `EXISTS`, scripts and blocks were right. But a [snapshot of the names](../../crates/protocol/src/delivery/key_snapshots.rs) leaves out what was due at its grant, without deleting it.
That rests on the shard's time never going back. A Unix deadline is due by the offset too, which follows a majority's clocks in both directions.

## What could fix it

Nothing has been tried. A walk could report such keys as due, but then `KEYS` and `DBSIZE` would be refused until a backlog of them is deleted. Or the shard could log the latest Unix time that a snapshot has used, and end all deadlines up to it that were given earlier.

## Test

`testing/known-bugs/unlisted-key-returns-when-clocks-go-back.py`. It races the background's deletions, so CI does not run it.
