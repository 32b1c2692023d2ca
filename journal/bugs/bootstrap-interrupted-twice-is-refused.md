# A bootstrap that is interrupted twice can be refused

Status: fixed.

## How it showed

In a test on real processes, as the cost of [a rule against starting a live shard again](two-bootstraps-that-have-both-begun.md).
A bootstrap is interrupted. A second starts some shard, and is interrupted before the last. Every replica of that shard restarts. A third command is refused, although the manual says that it can be run again.
The same can follow if `--lost-shard` or `unsafe-recover` has started a shard while others are still to be initialized.

## Cause

The second command draws a new origin for the shard. Once its replicas have served and restarted, they no longer say which attempt enrolled them. They look like those of another attempt that has started the whole cluster.

## Fix

The bootstrap is gone. [The config names each shard's founders](../founders.md), and each node founds by itself, so there is nothing to resume.

## Test

`a_deployment_serves_once_its_founders_run`, in `crates/cli/tests/cluster/founding.rs`, restarts a shard that has served before another has begun.
The simulator's `power_cuts_at_any_time_do_not_keep_founders_from_founding` interrupts every founder twice.

## Cost

None.

## Attempts that failed

None was built. Nodes would have to keep their attempt on disk for good. The bug that the rule prevents was worse than this refusal, so the rule stayed while the bootstrap did.
