# A contended script's `PUBLISH` counted no subscribers

Status: fixed. The manual listed it, and a model reproduced it.

## How it showed

With one subscriber on their node, 32 clients ran a script that increments one key and returns the reply of a `PUBLISH`. Of 9,192 replies, 9,189 were 0.

## Cause

A leader runs a stale script again by itself. It knows nothing of the subscribers of the client's node, and counted 0.

## Fix

From level 3, the client's node sends the counts that its run has used along with the script. A leader whose own run needs another count gives up, and the client's node runs the script again.
Below level 3 such a run is not offered to the leader, which might be of an earlier release.

The first fix never offered it. A model testing that with 500 clients got about 200 commits and 1,250 refusals, where 0.2.0 had 22,491 and none.

## Test

`a_leader_uses_the_counts_of_the_clients_node_or_gives_up` in `crates/commands/tests/session/channels.rs`.

## Cost

Until the upgrade is finalized, or if its channel's name changes with the data, a contended script that uses the count takes a round for each commit, and a crowd of them is mostly refused.
A script that calls `PUBLISH` as a statement, and so drops its reply, is not affected.
