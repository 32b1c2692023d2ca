# Replaying the feed dropped the deleted pending entries of a copied stream

Status: fixed.

## How it showed

A stream was trimmed while entries were pending, and then copied, renamed or restored. In a mirror that replayed the feed, `XPENDING` showed fewer entries than at the source.

## Cause

The feed makes entries pending with `XCLAIM … FORCE`, which skips those that the stream lacks.

## Fix

The line adds a stand-in for each such entry, with the field `deleted`. It then makes the groups, removes the stand-ins, and sets the stream's counters again.

## Test

`a_copied_stream_keeps_its_deleted_pending_entries` in `crates/cli/tests/cluster/feed/replay.rs`. Of 60 renamed streams that were mirrored into a real Redis, 58 differed before the fix, and none after.

## Cost

A consumer of the feed sees the stand-ins come and go within one line.

No Redis command adds an entry below a stream's last id. So the line of an `XGROUP RESTORE`, as from an import, still cannot make a deleted entry pending. Nor is there a stand-in for an id above the stream's last.

## Attempts that failed

None. Putting `XGROUP RESTORE` in the feed was not tried, since a Redis would reject the whole block.
Nor was rebuilding the stream in that line: each `XGROUP RESTORE` of a deleted entry would repeat all entries and groups, and an import sends at least one for each consumer.
