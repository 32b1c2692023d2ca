# A watch missed a flush from before its key's shard was added

Status: fixed.

## How it showed

In one of the first 700 simulated runs that added a shard. A missing key was watched, a `FLUSHALL` followed, and the key's slot moved to a new shard. `EXEC` then committed, although the key might have been set in between.

## Cause

A flush leaves one deletion record on each shard, which belongs to no slot. Moves did not copy it, because every shard had had every flush.

## Fix

The mover sends it to an added shard. That takes it only while it has no slots, so it cannot change a verdict that has been voted.

## Test

`a_watch_notices_a_flush_from_before_its_keys_shard_was_added` in `testing/sim/tests/sim/resizing.rs`. The mutant is `AddedShardLacksLastFlush`.
