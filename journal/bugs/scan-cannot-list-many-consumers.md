# An import from another Skein failed for a stream with very many groups or consumers

Status: fixed if the source is at level 3. Found by a model testing imports at the limits.

## How it showed

With 2,100 consumers whose names had 4 KiB each, the import ended with an error that advised `skein export`. Nothing was written.

## Cause

`XINFO GROUPS` and `XINFO CONSUMERS` had no pages, and a reply is limited to 8 MiB.

## Fix

Both have pages, which an import uses if the whole list is refused. So does its comparison with a stream that exists.

## Test

`a_scan_copies_more_consumers_than_a_reply_can_list`, and the transcript `streams`. A stream of 33,000 groups was scanned and compared once. It takes minutes to make, so CI has none.

## Cost

Two operations, at level 3.
