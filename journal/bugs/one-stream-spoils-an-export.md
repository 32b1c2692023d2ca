# One stream made a whole export unreadable

Status: fixed. Found by a model testing imports.

## How it showed

After `XGROUP RESTORE` with the id 0-0, or an `XADD` that took `entries_added` beyond 2^63 − 1, `import` rejected the export, and `RESTORE` the `DUMP` of that key.

## Cause

The readers had stricter rules than the commands.

## Fix

The readers take the pending id 0-0. They cut `entries_added` off at what `XSETID` takes, and treat a group's overflowed `entries_read` as unknown. So does the feed, whose commands had the same numbers.
The commands are unchanged, since clusters and exports may already hold these states.

## Test

`import::limits` in the cluster tests. One of them takes seeded data at every limit through an export, two imports and another export.

## Cost

Such a count differs in the copy. `RESTORE` no longer calls it malformed, so that case left the list in `a_stream_whose_parts_do_not_fit_together_is_malformed`.

## Attempts that failed

None.
