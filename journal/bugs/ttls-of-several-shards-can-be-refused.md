# A block or script with `TTL`s of several shards can be refused on a healthy cluster

Status: open.

## How it showed

It came with [the cure for answers that showed two times](../one-moment.md), which has the figures. In the simulator, 1 of 20 blocks of 1,000 `TTL`s was refused on
links of 1 ms, and 8 of 20 blocks of 100 on links of 10 ms. With one shard 100 ms away, 22% of the blocks of three were. Real processes on links of 1 ms refused 14 of 20 blocks of 1,000.

## Cause

A shard must prove that none of its `TTL`s changed during one to five message delays. Each changes once a second. If one has, the transaction is tried again until its deadline.

## Fix

None. `PEXPIRETIME` does not change with time, and a pipeline keeps the `TTL`s of two shards apart, so neither is affected.
With many keys the refusal cannot be avoided: the block would tell both clocks to the millisecond, which [no protocol can](one-answer-shows-two-times.md).
Beside a distant shard, a deadline that followed that shard's distance would leave room for more attempts.

## Test

`ttls_are_not_refused_beside_a_distant_shard` in `testing/sim/tests/sim/dating_costs.rs` is expected to fail.

## Cost

None.

## Attempts that failed

None was made.
