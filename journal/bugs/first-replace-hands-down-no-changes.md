# One `skein replace` of a dead server hands down no changes

Status: open in a deployment, and with `--force`. Otherwise fixed. Found by a model testing the feed. 0.2.0 has it too.

## How it showed

Each server of a shard was killed and replaced in turn, or replaced with `--now`. A cursor from a minute before was then refused.

## Cause

Without a learner, the command returns before the successor has caught up. Only a second run waits for that, and [copies the changes](replacements-lose-recent-changes.md). A running healer does so too.

## What was done

In a cluster on one machine the command starts the successor itself, so it now goes on to do what a second run would. It therefore returns only once the successor has caught up.

In a deployment the first run must return, so that the successor can be installed. So must a forced one, whose successor may wait for a further command. There the manual and the command's output ask for the second run, and no fix was tried. One would have the successor fetch the changes itself, which needs a new kind of connection between nodes.

## Test

`feed::replaced::a_cursor_outlasts_replacements_without_learners_that_are_run_once` passes. `a_cursor_outlasts_forced_replacements_that_are_run_once` is expected to fail, and `…_run_twice` passes.
