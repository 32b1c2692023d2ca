# A `PTTL` in a transaction of several shards can exceed the lifetime that was given

Status: open.

## How it showed

In a directed test, after a review. A block had `PTTL seat` and a command for another shard, whose part was held back for 10 ms. Meanwhile another client sent `SET seat ann PX 1000`, which was ordered first.
The `PTTL` said 1008. No single instant explains that, so it breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable). Pipelined commands share a transaction, so they can see it too.

The excess is the time between the two proposals. The stored deadline is right, and so is the answer if it is counted from when the request was sent: the key does not end before that.

By the code, `PEXPIRETIME` is not affected. Nor is a script, `RENAME` or `COPY`: they count from the fetch that brought the deadline. Nor is a transaction of one shard, which waits in the order of its proposal.

## Cause

A transaction's time is fixed with its proposal, and its place in the order by the largest of its shards' proposals. So it can come after a write that has a later time.

## Fix

None yet. A time that is fixed with the vote, and logged, would remove the cause.

## Test

`testing/sim/tests/sim/time.rs`: `a_transaction_that_has_waited_sees_no_more_of_a_lifetime_than_was_given`, which is expected to fail.

## Cost

None.

## Attempts that failed

These were rejected by reasoning, and not built:

- Counting from a later time, or capping the answer at the lifetime. Every replica runs the transaction again and must get the same output, and neither the log nor the record has such a time. That needs a new disk format.
- Subtracting the request's duration at its node. The answer is then too small, so the next `PTTL` rises, and a resend gets another.
- Abandoning the transaction if the key's deadline has changed since its proposal. A key whose lifetime is renewed all the time could then never be read in this way, and a new leader may not abandon what it has inherited.

Left to try: run such a block as a procedure, like `RENAME`. It would then cost a round of its own, and conflict with every renewal.
