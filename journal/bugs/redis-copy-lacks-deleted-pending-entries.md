# A feed's copy in Redis lacks the deleted entries that `XGROUP RESTORE` makes pending in a large stream

Status: open, and no fix of bounded cost is possible. It is what remains of [an earlier bug](feed-drops-deleted-pending-entries.md).

## How it showed

For a stream of over 8 MiB the feed shows `xgroup restore`, which Redis answers with an error.

## Cause

Redis makes only an existing entry pending, and adds none below a stream's last one. So the copy would have to be rebuilt in full.

## Fix

None. A copy in Skein takes the command.

## Test

`a_redis_gets_them_in_a_large_stream` is expected to fail.
