# An idle client lost a shard whose servers had all been replaced

Status: fixed.

## How it showed

After 28 replacements by `skein heal` under load, the audit of `skein bench` got only `REFUSED` from a healthy cluster.

## Cause

Skein's client learned of successors only from the shard's own nodes. The audit's client had the map from the start of the run, and none of those was left.

## Fix

A client that reaches no node of a shard already asked other shards whether it had been removed. It now also takes new addresses from their answer.

## Test

`a_client_finds_a_shard_whose_servers_were_all_replaced_while_it_was_idle` in `crates/cli/tests/cluster/healing/mod.rs`.
