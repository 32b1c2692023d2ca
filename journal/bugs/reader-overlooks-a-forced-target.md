# Feeds and backups overlooked the forced recovery of a shard that got its first slots after their cursor

Status: fixed. Found by a model testing backups. 0.2.0 has it too.

## How it showed

After a backup, a shard was added, given slots, and recovered from a replica that lagged. The feed printed half transactions without an error. If that replica lacked the flip, the next backup succeeded and could not be restored.

## Cause

A cursor has the origins of the shards with slots. When a flip added a shard, the reader took whatever origin that had by then.

## Fix

A replica that records a flip which was proposed under another origin marks it as it would the end of a restore. A reader fails unless a flip has its target's end, without that mark. A backup then makes a new base.

## Test

`feed::resized::a_cursor_notices_the_forced_recovery_of_a_later_target` and `a_cursor_notices_that_a_later_target_has_lost_the_flip`.

## Cost

A flip that is in doubt during a forced recovery also ends the cursors that are made before it is delivered. A target that still runs 0.2.0 sets no mark, so only a missing flip is noticed there.

## Attempts that failed

None was built. The source could have recorded the target's origin, but its log does not have that.
