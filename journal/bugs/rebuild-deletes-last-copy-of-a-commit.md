# A rebuild deleted the last copy of commits that the shard had lost

Status: fixed.

## How it showed

With one more old disk than it tolerates, a shard went on without a commit. The node that had it reported two histories. After a `rebuild` it caught up, and deleted its quarantined copy.
Damage to its log leads the same way without any operator.

## Cause

A copy was deleted if it had the shard's origin. But one origin can have two histories.

## Fix

Before a copy is deleted, the last committed block is read from its log and from its manifest. If the node's verified checkpoint lacks either, the copy becomes `N.keep`.
Of a damaged log, only those blocks count that no lost frame can have replaced.

## Test

`crates/cli/tests/cluster/histories.rs`: `a_rebuild_keeps_the_last_copy_of_a_commit`. `crates/storage/tests/data_dir.rs`: `a_copy_is_kept_if_it_has_a_commit_that_the_shard_lacks`.
`crates/storage/src/log/tests.rs`: `a_damaged_log_names_no_block_as_committed_that_a_lost_frame_has_replaced`.

## Cost

A quarantined log is read once more before it is deleted.

## Attempts that failed

None. A copy whose damage hides its last commits cannot be told from one without them.

## Review

Read for a copy that is released against too short or too long a history. None was found. A copy whose last block was acknowledged, but not yet saved as committed, is still deleted if it has no other block that the shard lacks.
