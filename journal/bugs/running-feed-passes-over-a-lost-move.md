# A running feed passed over the target of a lost move

Status: fixed. A model found it while testing [the fix for a resumed feed](feed-misses-the-target-of-a-lost-move.md). No release has that fix without this one.

## How it showed

A feed ran while the only shard with slots was stopped and copied. Then the feed was paused. The slots moved to an empty shard, which took a write and died, and the first shard went back to its copies.
The feed went on with later writes, without that one and without an error. If it was paused before the copies were made, it waited.

## Cause

The reader compared a shard's doubt with how far it had heard the empty shard. While the first shard was down, that had got beyond the clock in the copies. So the doubt seemed to be from before all that mattered.

The doubt could also be below the cursor itself. It was the saved clock, which can lag behind the ticks in the log. That showed once the first cause was cured.

## Fix

It also compares the doubt with its own position when it last heard the empty shard (`client/src/feed/watcher.rs`). Its present position would not do, since that passes the doubt before the silence is noticed.

And a doubt is now at least the wall clock of the recovery.

## What is left

If the wall clocks of most replicas are behind the copies at that recovery, the doubt can still be too low. It would have to take in the ticks of the log and the checkpoint.

## Cost

A reader with a backlog from before a power cut waits for an empty shard that dies meanwhile, as the manual says.

## Test

`a_running_feed_waits_for_the_target_of_a_lost_move_that_it_has_heard_beyond_the_copies` in `crates/cli/tests/cluster/feed/rollbacks.rs`.
