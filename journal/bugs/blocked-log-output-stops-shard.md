# A blocked standard error stopped a shard at its next election

Status: fixed.

## How it showed

The nodes logged to a pipe whose reader had stopped. When the leader died, its successor hung in logging "elected", and the shard stayed down.

## Cause

Every thread wrote its log lines itself, with blocking writes.

## Fix

Lines go through a bounded queue to one thread (`crates/cli/src/log.rs`). What does not fit is dropped and counted. The last error and a panic's message always
fit. Before it exits, restarts or aborts, a node waits 100 ms for the queue, then shuts down its sockets, and waits 5 s more.

## Test

`a_shard_fails_over_and_a_node_stops_while_nobody_reads_their_logs`, in the cluster tests' `surroundings.rs`, and the unit test of `log.rs`.

## Cost

One thread, and up to 2 MiB. Lines are lost while the output is blocked, and `kill -9` loses those that are still queued.

## Attempts that failed

None.

## Review

Whoever reads a running node's log may now miss its last lines, and a kill loses them. All readers in the project were gone through. The cluster tests and `scripts/message-delays`
now wait for the lines that they need. `skein check` decides by the log whether a killed node had caught up, so it first cuts the node off, and waits until that is logged.

A model review checked the changed tests. Each waits for the words that it used to demand at once, and no other limit has changed. The reads that do not wait are of nodes that have ended, and so have written their logs,
or look for a line that must be absent. Three of those could miss a line that is still queued (`power_cuts.rs`, `strangers.rs`, `learners.rs`), but it would have been logged well before.
