# After two bootstraps have both begun, a third can start a live shard again

Status: open.

## How it showed

On real processes, in a review. Both cases need two attempts that have each initialized a folder of the first node, s0a.

**A live shard started again, empty.**

1. An attempt enrolls all nodes, initializes s0a, and is interrupted.
2. s0a and all of shard 1 restart on other folders, as when their volumes are mounted late. A second attempt starts the cluster, which serves.
3. Those nodes restart on their first folders. `skein bootstrap` runs from a copy of the operator's folder that still has the file `uninitialized`, and starts shard 1 with no data.

**A lost write.** Two attempts overlapped, and s0a and s1b changed folders three times. A resumed bootstrap went on with one attempt's folders, and took the other's origin from s1a.
Two folders of s1b then shared an origin, and a write was lost [as before](bootstraps-initialize-two-folders.md), after two true confirmations.

## Cause

A resumed bootstrap goes on with the folders of any attempt whose origin some node has. It cannot tell a second attempt's origin from one that a resumed bootstrap or a recovery has drawn.

## Fix

Partial. An origin now counts only in a shard where no replica has another. Both cases above are refused.

They remain if every node of the first shard has changed folders too. The first was shown so, and the second follows by reading. In the first the shard gets a new origin, so its real folders are not overwritten.
If volumes were mounted after an interrupted bootstrap, empty the folders under their mount points. Once the cluster has served, delete `uninitialized` from every copy of the operator's folder.

## Test

In `crates/cli/tests/cluster/bootstrap.rs`, `an_abandoned_bootstrap_that_has_begun_does_not_replace_a_live_shard` and `a_resumed_bootstrap_does_not_give_another_origin_to_the_folders_of_one_that_was_overtaken` fail without the fix.
`an_abandoned_bootstrap_does_not_replace_a_live_shard_if_the_first_is_missing_too` is expected to fail.

## Cost

A resumed bootstrap is refused while its attempt's origin is found only in shards with two origins. No format changes.

## Attempts that failed

None was built. Refusing wherever any node has another origin would also refuse a bootstrap that is resumed twice, or after `--lost-shard`. Origins would have to name their attempt.

## Review

A second reader found no fault in the rule that an origin counts only in a shard where no replica has another. At most one attempt has a majority of a shard's folders, so the rule can only turn a start into a refusal.
A first bootstrap gives one origin to all of the first shard, and a resumed one passes that on. So it refuses no ordinary, interrupted or repeated bootstrap.
