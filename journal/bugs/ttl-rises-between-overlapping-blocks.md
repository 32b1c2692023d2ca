# A `PTTL` in a transaction of several shards can be higher than in one that is ordered before it

Status: open.

## How it showed

It is what is left of [a wider bug](ttl-exceeds-the-lifetime.md), and was staged in the review of that fix. A block had `PTTL seat`, `GET mark` and a command for another shard, whose part was held back for 10 ms.
Meanwhile another client sent a block with `PTTL seat` and `SET mark a`. The first block saw the mark, so it came second, and yet its `PTTL` was the higher.
No single instant explains both of its answers, so it breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable). Likewise, two `PTTL`s in one block can count from different instants.

The excess is at most the time that the transaction has waited. The answer was true when the leader took the request in, or when the lifetime was given if that is later. The key ends on time.
A request that is sent after another's reply is not affected.

## Cause

A transaction's time is fixed with its proposal, and its place in the order by the largest of its shards' proposals. So it can come after a transaction that has a later time.
The fix of the wider bug makes up for that only if the other transaction has given the lifetime.

## Fix

None. Use `PEXPIRETIME` to compare deadlines, or count a `PTTL` from when you sent it.

## Test

`testing/sim/tests/sim/time.rs`: `a_block_sees_no_more_of_a_lifetime_than_one_that_it_comes_after`, which is expected to fail.

## Cost

None.

## Attempts that failed

These were rejected by reasoning, and not built:

- Counting from the leader's time at the vote. A new leader would vote another number, unless that time were logged before the vote is sent, which costs a round of replication.
- Dating the deadline's entry anew at each `PTTL`. Every such read would become a write.

Left to try: run such a block as a procedure, like `RENAME`, or agree on its time along with its final timestamp.
