# An import from another Skein fails for a stream with very many groups or consumers

Status: open. Found by a model testing imports at the limits.

## How it showed

With 2,100 consumers whose names have 4 KiB each, the import ends with an error that advises `skein export`. Nothing is written.

## Cause

`XINFO GROUPS` and `XINFO CONSUMERS` have no pages, and a reply is limited to 8 MiB.

## Fix

None yet. It needs a command that lists them in pages.

## Test

`a_scan_copies_more_consumers_than_a_reply_can_list` is expected to fail.
