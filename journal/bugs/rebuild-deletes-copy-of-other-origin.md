# A rebuild deleted the only copy of a shard's earlier data

Status: fixed.

## How it showed

A lost shard was started again empty, and one node kept the old data in quarantine. The operator put that copy back, and the node waited because of its origin.
A `rebuild` then moved the copy to quarantine again, and deleted it once the node had caught up with the new, empty shard.

## Cause

Whether a copy may be deleted went by `origin.note`, which names the origin under which the node last served. It says nothing of a copy that has come in since.

## Fix

A `restore` overwrites the note with `unknown`, so whatever is quarantined before the node next serves is kept. The note is not deleted, since a folder without it counts as new.
And before any copy is deleted, its own origin is read from its log, or else from its manifest. One of another origin is kept. That covers files that were moved in by hand.

## Test

In `crates/disk/src/quarantine.rs`: `a_restored_copy_that_is_too_damaged_to_name_its_origin_is_kept` for the note, and `a_copy_of_another_origin_that_was_moved_in_by_hand_is_kept`
for the reading. `a_copy_of_the_same_origin_is_released` shows that copies still go.

## Cost

A quarantined log is read once before it is deleted. A copy that is put back and quarantined again is left to the operator, even if it has the shard's origin.

## Attempts that failed

None. A copy that is moved in by hand, and whose log and manifest are both unreadable, cannot be told from the node's own.

## Review

The same mistake remained for [another history of the same origin](rebuild-deletes-last-copy-of-a-commit.md), and is fixed.
