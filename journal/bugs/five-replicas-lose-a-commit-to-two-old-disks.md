# With the default settings, five replicas lost a commit to two old disks

Status: fixed.

## How it showed

Three of five acknowledge a write. Two of them come back on old copies while the third is paused, and the shard serves without the write.

## Cause

The default `rollback_tolerance` was 1 for five replicas too.

## Fix

The default is the minority, in the config and in `Settings::new`.

## Test

`testing/sim/tests/sim/tolerance.rs`: `by_default_five_replicas_survive_two_old_disks`. `crates/cli/tests/cluster/majority.rs`: the last column of
`one_replica_stays_down_after_a_power_cut`.

## Cost

Four of five need `confirm-not-restored` after a power cut.

## Attempts that failed

None.

## Review

Read against the census and the operator's statement. Nothing was found, and the sequence that showed the bug held again.
