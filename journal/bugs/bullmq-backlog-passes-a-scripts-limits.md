# BullMQ failed every good job after a backlog

Status: open from about 8,700 surplus jobs on. Fixed below that, at level 5. Found by a model testing job queues.

## How it showed

A queue had 2,500 finished jobs when it got `removeOnComplete: {count: 100}`. Every job that then succeeded was recorded as failed, and ran again. `drain()` and `clean(0, 0)` failed too.

## Cause

The script that completes a job deletes all surplus jobs, with six keys each. A script could have 10,000 keys.

## Fix

[A script may have 70,000 operations](../large-scripts.md), and a job takes eight. The real BullMQ gets through 8,000. A leader runs all of a script in one turn, so more would hold up its other clients.
The way out of a larger backlog is `queue.clean(0, 5000)`, repeated.

## Test

`one_script_removes_a_backlog_of_finished_jobs` in `crates/commands/tests/session/backlogs.rs`. The test after it has 25,000 jobs, and is expected to fail.
