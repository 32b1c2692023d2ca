# `WATCH` did not notice an `LTRIM` that removed nothing

Status: fixed.

## How it showed

In [the check of the promises](../promise-check.md), beside Redis. `EXEC` ran after another client had trimmed a watched list to its whole length. In Redis it does not. The list was the same throughout.

## Cause

A list got a new version only if an element was added or removed.

## Fix

`LTRIM` is now a trim and an empty push, which gives any list that exists a new version. Changing the trim itself would be simpler, but an existing log could then replay to other verdicts.

## Test

`crates/commands/tests/transcripts/watch`. Without the fix, its `EXEC` runs.

## Cost

`LTRIM` takes two steps of a transaction, not one, and always rewrites the end of the list. No format changes.

## Attempts that failed

None.
