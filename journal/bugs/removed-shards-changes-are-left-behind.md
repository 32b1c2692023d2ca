# A removed shard's change log was lost by a second removal, or by a replacement

Status: fixed. Found by a model testing the feed during operations. 0.2.0 has both.

## How it showed

A cursor that was seconds old was refused, though all commands had succeeded:

- `remove-shard 0` and `remove-shard 2` ran at once.
- Of a removed shard's heirs, one had been down and one lost its disk. The third was alive, and was replaced.

## Cause

A log went to the first shard even if that was leaving, and that passed on only the logs of shards which had been removed when it began.
And before a promotion, a peer got only the shard's own log from the old server.

## Fix

A shard hands its log over only after it has begun to leave, so the later of two knows of the earlier. A log now goes to every shard up to the first that stays. A shard that comes before that one also copies the logs of the other leaving shards.
Before a promotion, the peer gets all logs.

## Test

`feed::resized::a_cursor_outlasts_removals_that_overlap`, in both orders, and `a_cursor_outlasts_the_replacement_of_the_only_heir_with_a_removed_shards_log`.

## Cost

Overlapping removals may copy a log twice. If another leaving shard is down, a removal takes 2 s longer, and up to two minutes if that is silent.

## Attempts that failed

None was built. One command could have waited for the other, but that may have been interrupted.
