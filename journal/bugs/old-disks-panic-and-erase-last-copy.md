# The replica with the last copy of a commit panicked, and then overwrote it

Status: fixed.

## How it showed

With one more old disk than it tolerates, a shard served without a commit. When the replica that had it came back, it panicked with "was committed, and is being overwritten". After its restart it overwrote the commit without a word.

## Cause

Splicing only asserted, and the commit index was not saved, so the next process did not know.

## Fix

A log refuses blocks that contradict a committed one, and a fetch names that block. A follower does not follow a leader that lacks it. If that leader has committed a block of its own, the node
restarts with its data in `quarantine/N.foreign`, which is never deleted. A replica that has restarted knows its commit index from its last save, and only waits.

A replica that has saved a block, and has never learned that it was committed, still cannot tell it from one that was not.

## Test

`testing/sim/tests/sim/histories/lost_commits.rs`: `a_follower_keeps_a_commit_that_its_leader_lacks_and_tells_its_host`, `a_new_leaders_first_block_does_not_replace_a_commit`,
`a_restarted_replica_keeps_a_commit_that_its_peers_lack_and_waits` and
`the_history_that_a_majority_has_committed_goes_on_whoever_is_elected`. `crates/cli/tests/cluster/histories.rs`: `a_follower_keeps_the_last_copy_of_a_commit_in_quarantine`.

## Cost

The commit index in each frame of the log. It causes no save of its own, so on an idle shard it is up to a second behind.

## Attempts that failed

None.

## Review

A `rebuild` of the node that waits [deleted the last copy](rebuild-deletes-last-copy-of-a-commit.md). That is fixed.
