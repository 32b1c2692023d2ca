# `skein bench` spun for ever if a shard had no slots

Status: fixed.

## How it showed

After all slots of one shard had been moved away, `skein bench --workload tight-accounts` printed nothing and did not end.

## Cause

It tries names until one lands on each shard. `--event` does the same, and so do plain bookings when a leader is gone.

## Fix

The first two refuse such a cluster, and say why. The bookings skip the search.

## Test

`workloads_that_need_every_shard_refuse_one_without_slots` in `crates/cli/tests/cluster/bench.rs`. Without the fix it does not end.
