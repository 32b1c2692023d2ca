# Replaying the feed dropped the deleted pending entries of a copied stream

Status: fixed.

## How it showed

A stream was trimmed while entries were pending, and then copied, renamed or restored. In a mirror that replayed the feed, `XPENDING` showed fewer entries than at the source.

## Cause

The feed makes entries pending with `XCLAIM … FORCE`, which skips those that the stream lacks.

## Fix

The line adds a stand-in for each such entry, with the field `deleted`. It then makes the groups, removes the stand-ins, and sets the stream's counters again.

No Redis command adds an entry below a stream's last one. So a transaction whose `XGROUP RESTORE` makes a deleted entry pending, as an import's does, shows the whole stream anew, once.
Every applier does that work unpaid, so it is bounded by the cost of one transaction. Beyond that, and for ids that no entry can have had, the line has `xgroup restore` itself.

## Test

`a_copied_stream_keeps_its_deleted_pending_entries` in `crates/cli/tests/cluster/feed/replay.rs`. Of 60 renamed streams that were mirrored into a real Redis, 58 differed before the fix, and none after.
`feed::pending` mirrors `XGROUP RESTORE` into a Redis and into a Skein.

## Cost

A consumer of the feed sees the stand-ins come and go within one line.

A consumer sees a stream's entries again after such an `XGROUP RESTORE`. A copy in Redis gets an error for `xgroup restore`, where it used to differ silently.

## Attempts that failed

None was built. Always showing `xgroup restore` would stop every copy in Redis at an import, and always showing the stream has no bound.
