# A folder from before a restore moved the shard's time, so keys expired early

Status: fixed.

## How it showed

Random schedules with abandoned folders left a follower whose writes without a token were refused for good. In a directed test the shard's time then jumped by the minute
for which the abandoned history had run. That folder had only asked its peers to recover it.

## Cause

Every message carries its sender's reading of the time, and the reading with the higher ballot won if the origins were the same. The next leader went on from it.

## Fix

A replica takes a reading, from a peer or from its own note, only if its log has a block of that leader.

## Test

`testing/sim/tests/sim/histories.rs`: `an_abandoned_folder_does_not_set_the_shards_time`.

## Cost

A replica that lags counts on from an earlier leader's reading until it has the new leader's first block. It cannot lead before then.

## Attempts that failed

None.

## Review

Read for a reading under a ballot that both histories share, and for an empty disk that no longer learns the time. The first is true elapsed time, and the second learns it with that leader's first block.
