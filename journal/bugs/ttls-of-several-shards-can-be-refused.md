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
`PX 1500` on two shards [is now answered](block-cannot-read-back-its-ttls.md).

Nor can pipelined `PTTL`s of alternating shards share a round. Each must be read no earlier than the one before, to the millisecond. If no message passes between two readings, one shard's run can be shifted so that they change places, and no node sees a difference.

## Test

`ttls_are_not_refused_beside_a_distant_shard` and the two tests after it, in `testing/sim/tests/sim/dating_costs.rs`.

## Cost

None.

## Attempts that failed

None was made.
