# A popular event starved its buyers

Status: fixed.

## How it showed

A booking script drew a ticket with `INCR`, `ZPOPMIN` or `RPUSH`, and charged a wallet on another shard. With 64 clients on 1 ms links it committed about 150 times a second, against 3,700
without the draw. A healthy cluster refused hundreds of requests, and the leader's own clients got most of the tickets. Of 180 scripts that raced for a stock of 50 on two shards, 26 to 32 sold one.

## Cause

The reply of the draw is an expectation, so each commit made all other runs stale. A leader ran a script again only if it had one shard. Any other went back to its node, and lost its place.

## Fix

The hot shard decides last. A script that this cannot help waits for a turn. [The decision](../contended-scripts.md) has the costs, and the attempts that failed.

## Test

`testing/sim/tests/sim/contention.rs`, and `crates/cli/tests/cluster/contention.rs` on real processes.
