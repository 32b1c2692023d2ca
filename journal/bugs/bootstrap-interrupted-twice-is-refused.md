# A bootstrap that is interrupted twice can be refused

Status: open.

## How it showed

In a test on real processes, as the cost of [a rule against starting a live shard again](two-bootstraps-that-have-both-begun.md).
A bootstrap is interrupted. A second starts some shard, and is interrupted before the last. Every replica of that shard restarts. A third command is refused, although the manual says that it can be run again.
The same can follow if `--lost-shard` or `unsafe-recover` has started a shard while others are still to be initialized.

## Cause

The second command draws a new origin for the shard. Once its replicas have served and restarted, they no longer say which attempt enrolled them. They look like those of another attempt that has started the whole cluster.

## Fix

None. Start each shard that has never served with `skein bootstrap --lost-shard N --accept-data-loss`, or with `skein unsafe-recover` if a replica has an origin. Then run the command again.

## Test

`a_bootstrap_that_is_interrupted_twice_can_be_finished_after_a_whole_shard_has_restarted`, in `crates/cli/tests/cluster/bootstrap.rs`, is expected to fail. It also takes the way out, and keeps a write.

## Cost

None.

## Attempts that failed

None was built. Nodes would have to keep their attempt on disk for good. The bug that the rule prevents is worse than this refusal, so the rule stays.
