# The benchmark's stock clients took all of its open files

Status: fixed.

## How it showed

`skein bench --client plain` at 128,000 bookings a second ended with "Too many open files", and so had neither a report nor an audit. The nodes were not affected.

## Cause

Each driver could open 1,024 connections to each shard that it served. With 20 drivers and 8 shards that is up to 27,000, and the machine allowed a process 20,000 files.
The pools fill when the cluster falls behind. The monitor then could not ask the nodes for their status, and its error ended the run.

## Fix

All pools together take at most three quarters of the limit, divided as the bookings are. A booking that finds none free waits, and that counts in its time.

## Test

`stock_clients_that_wait_leave_the_bench_files_to_watch_the_nodes_with`, in `cli/tests/cluster/bench.rs`. A run at 125,000 that later fell far behind on such a machine ended with a clean audit.

## Cost

A low limit now bounds the rate. With 20,000 files and 128,000 a second, the connections last for waits of 117 ms.
