# Cluster-mode clients stay with a leader that is cut off

Status: fixed.

## How it showed

The shard had a new leader at once, but a client with a slot map got only refusals for as long as the cut lasted.

## Cause

Such clients fetch the map anew only after `MOVED`, or if they cannot connect. The node went on accepting connections.

## Fix

A node that is cut off stops listening on its `cluster_port`, and listens again afterwards (`server/src/run/ports.rs`). The port stays bound meanwhile. The ordinary port stays open.

## Test

`crates/cli/tests/cluster/health.rs`: `a_node_that_is_cut_off_closes_its_cluster_mode_port_until_it_is_back`.

## Cost

While a shard is down, cluster-mode clients get a connection error for its keys in place of `REFUSED`.

## Attempts that failed

None. `MOVED` was not tried, because libraries then resend writes out of order.

## Review

The fix was taken out alone, and its cluster test failed. Reading it showed no way around it.
