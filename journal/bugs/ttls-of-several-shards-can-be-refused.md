# A block or script with `TTL`s of several shards can be refused on a healthy cluster

Status: fixed beside a distant shard. The rest is a limit, which [the manual](../../docs/promises.md#why-these-limits-cannot-be-lifted) states. See [why](../needless-refusals.md#what-is-a-limit).

## How it showed

It came with [the cure for answers that showed two times](../one-moment.md), which has the figures. In the simulator, 1 of 20 blocks of 1,000 `TTL`s was refused on
links of 1 ms, and 8 of 20 blocks of 100 on links of 10 ms. With one shard 100 ms away, 22% of the blocks of three were. Real processes on links of 1 ms refused 14 of 20 blocks of 1,000.

## Cause

A shard must prove that none of its `TTL`s changed during one to five message delays. Each changes once a second. If one has, the transaction is tried again until its deadline.

A lifetime that the transaction gives begins anew in each attempt. The `TTL` of `PX 1500` falls from 2 to 1 after a millisecond, so every attempt fails. So does one that reads back a lifetime shorter than those delays.

## Fix

A request's deadline now [follows its farthest shard](distant-read-is-refused.md), so none of those blocks of three is refused. `PEXPIRETIME` does not change with time, and a pipeline lets only a few `TTL`s of several shards share a transaction, so neither is affected. The refusal names both.
With many keys the refusal cannot be avoided: the block would tell both clocks to the millisecond, which [no protocol can](one-answer-shows-two-times.md).
Nor can it for `PX 1500` on two shards: both `TTL`s are 2 only if both lifetimes begin in the same millisecond. To answer 1, a part would need two logged times.

## Test

`ttls_are_not_refused_beside_a_distant_shard` and the two tests after it, in `testing/sim/tests/sim/dating_costs.rs`.

## Cost

None.

## Attempts that failed

None was made.
