# A stopped node deleted a log and a store that were moved into its folder

Status: fixed.

## How it showed

In a directed test. A node had stopped in order to [discard its store](full-replica-never-heals.md). Another log and store of that node were moved in, and the next start deleted the store and every block.

## Cause

The marker `obsolete` lay beside the two folders, and applied to whatever was in them at the next start.

## Fix

A second marker lies in the log's folder, and goes where that goes. A start discards only if it finds both, and removes either.

## Test

`crates/storage/tests/moved_in.rs`: `neither_is_discarded_by_a_marker_that_was_meant_for_another`.

## Cost

One more empty file and two syncs for each discarding.

## Attempts that failed

None. Files that are copied into the marked log's folder, or a store that is moved in without its log, are still deleted. Putting them in `restore/` is safe.

## Review

The test fails without the fix. Read for a crash between the two markers and between their removals, and for a marked log that comes back from quarantine. One marker alone deletes nothing.
