# A contended script's `PUBLISH` counted no subscribers

Status: fixed. The manual listed it, and a model reproduced it.

## How it showed

With one subscriber on their node, 32 clients ran a script that increments one key and returns the reply of a `PUBLISH`. Of 9,192 replies, 9,189 were 0.

## Cause

A leader runs a stale script again by itself. It knows nothing of the subscribers of the client's node, and counted 0.

## Fix

A run that has used a count is not offered to the leader. If the leader's own run reaches such a call on another branch, it gives up, and the client's node runs the script again.
Sending the counts with the script would have needed a new format, and would still miss a channel whose name depends on the data.

## Test

`only_the_clients_node_runs_a_script_that_uses_a_count` in `crates/commands/tests/session/channels.rs`.

## Cost

Under contention such a script takes a round for each commit. In the case above, on a busy machine, a debug build committed 230 a second at the leader, where a release build of 0.2.0 had committed 3,060. None was refused.
A script that calls `PUBLISH` as a statement, and so drops its reply, is not affected.
