# A transaction's cursor misses the rollback of another shard

Status: open. Found by the model that fixed [the wider case](backup-mixes-two-histories.md).

## How it showed

A feed resumes from the cursor of a transaction after all folders of some other shard were put back to older copies. It can go on without an error, and mix two histories.

## Cause

Such a cursor has the ballots of its own shards alone. Cursors of 0.2.0 have none.

## Fix

None yet. The cursor of an idle line has the ballots of all shards.

## Test

`a_transactions_cursor_notices_the_rollback_of_another_shard`, which is expected to fail.
