# Backups and restores dropped a far node's answer without a word

Status: fixed. Found by a model reviewing the code. It has not been staged on real processes.

## How it would show

A restore sets the floor under tokens by the median of the nodes' clocks. If most nodes were far away, one near node with a wrong clock could set it, or the restoring machine itself. Far nodes also missed a backup's reports.

## Cause

A new connection and a request had 1 s, although the status by which the nodes were chosen had 2 s. Whatever had answered by then counted as all.

## Fix

The time follows from the status's. The restore needs the clocks of most nodes, asks again until it has them, and fails after a minute.

## Test

`tokens::the_only_node_that_answers_in_time_does_not_set_the_floor` in `skein-backup`. No test has a far node.
