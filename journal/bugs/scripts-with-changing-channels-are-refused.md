# A crowd of scripts that count the subscribers of changing channels is refused

Status: open. Found by a model testing the fixes to sessions. 0.2.0 does not have it.

## How it showed

300 clients ran a script that returns its `PUBLISH` to a channel named after a counter, and 200 were refused. So they were with 17 fixed channels.

## Cause

A script brings its leader only [the counts that its last run used](contended-script-counts-no-subscribers.md), and at most 16. Without the right one it [waits in line](long-line-of-scripts-is-refused.md).

## Fix

None yet. The refusals replace the false counts of 0.2.0. A script that drops the reply is not affected.

## Test

`testing/known-bugs/scripts-with-changing-channels-are-refused.py`, which is expected to fail.
