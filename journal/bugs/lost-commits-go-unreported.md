# Lost commits went unreported once the shard had gone on and changed its leader

Status: fixed.

## How it showed

All disks of a shard went back to copies. While the other shard could not reach it, it took more writes than it had lost, and changed its leader. The nodes that had seen the lost writes commit then used it again, and reported nothing.

## Cause

A node compared the index that it remembered only with the latest ack, or with the first block of the present leader.

## Fix

A node that hears of a later ballot asks that leader whether it has the last block that the node saw committed, until it gets an answer. The leader knows its [whole history](../two-histories.md), so the answer is
exact: every later leader has a block that a majority has acked, and there are no false alarms. A leader with a lower ballot is asked once it has been told to take a higher one, after a second of use.

## Test

`testing/sim/tests/sim/histories/lost_commits.rs`: `lost_commits_are_reported_however_the_shard_has_gone_on`.

## Cost

Two small messages after each election, for each node that has counted the shard's acks and uses it again.

## Attempts that failed

None. Sending the last few ballots with `Leading` was rejected: that list may not reach back far enough, and a node that learns of a leader from its acks never gets it.

## Review

Read for false alarms from deposed leaders, trimmed logs, snapshots and unsafe recoveries. None was found.
