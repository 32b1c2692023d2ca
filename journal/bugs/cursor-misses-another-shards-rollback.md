# A transaction's cursor misses the rollback of another shard

Status: fixed. Found by the model that fixed [the wider case](backup-mixes-two-histories.md).

## How it showed

A feed resumes from the cursor of a transaction after all folders of some other shard were put back to older copies. It can go on without an error, and mix two histories.

## Cause

Such a cursor has the ballots of its own shards alone. Cursors of 0.2.0 have none.

## Fix

A transaction comes out once every shard has resolved its timestamp. Its cursor now has a hash of the ballot that did so at each shard. A log that keeps that block has the same changes up to the timestamp.
Any other history resolves it under a ballot of its own, whatever its clocks say, and the feed stops before it prints anything.

For that a frame ends with each ballot, and the resolved timestamp is exact at every cut. It used to lag while many transactions were open, by different amounts on different replicas.
No stored format has changed, and a transaction's cursor is still the same for every reader.

Nothing is checked for a removed shard, a node of 0.2.0, or one of its frames that spans two ballots. A cursor that 0.2.0 has printed lacks the hashes, so it resumes with the checks that it had then.
In frames that 0.2.0 wrote during a failover under load, two replicas can disagree on the ballot. A cursor of that very moment would then be refused needlessly.

## Test

`a_transactions_cursor_notices_the_rollback_of_another_shard` in `skein-changes`, and `feed::a_transactions_cursor_outlasts_failovers_…` on real processes.
In every seed with a reader, the simulator checks that replicas agree on what is resolved where, and that no stretch spans ballots. The mutant is `StretchSpansBallots`.

## Cost

A transaction's cursor grows by 5 characters, and by 5.3 for each shard.

## Attempts that failed

None was built. The last block seen of each shard would take 17 characters a shard, and differ between two readings, so a program that tells repeats by their cursors would apply them twice.
The block of each shard's last change would miss a new history whose timestamps lie before the cursor.
