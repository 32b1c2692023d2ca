# A crowd of scripts that count the subscribers of changing channels is refused

Status: fixed. Found by a model testing the fixes to sessions. 0.2.0 does not have it.

## How it showed

300 clients ran a script that returns its `PUBLISH` to a channel named after a counter, and 200 were refused. So they were with 17 fixed channels.

## Cause

A script brings its leader only [the counts that its last run used](contended-script-counts-no-subscribers.md), and at most 16. Without the right one it [waits in line](long-line-of-scripts-is-refused.md).

## Fix

It brings all those counts, and up to four excerpts of its node's subscriptions. An excerpt has every name and pattern that can match a channel with some prefix, which is as short as 64 subscriptions allow.
So a leader can count for `order:8` after a run that saw `order:7`. It still gives up if the node has more than that many subscriptions near both names.

## Test

`a_leader_counts_for_many_channels_and_for_those_that_depend_on_the_data` in `crates/commands/tests/session/channels.rs`.

## Cost

Up to about 1 KiB for each excerpt, in the request of a script that uses the reply to `PUBLISH`.
