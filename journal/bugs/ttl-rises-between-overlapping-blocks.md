# A `PTTL` in a transaction of several shards could be higher than in one that is ordered before it

Status: fixed.

## How it showed

It is what is left of [a wider bug](ttl-exceeds-the-lifetime.md), and was staged in the review of that fix. A block had `PTTL seat`, `GET mark` and a command for another shard, whose part was held back for 10 ms.
Meanwhile another client sent a block with `PTTL seat` and `SET mark a`. The first block saw the mark, so it came second, and yet its `PTTL` was the higher.
No single instant explains both of its answers, so it breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable). Likewise, two `PTTL`s in one block can count from different instants.

The excess was at most the time that the transaction has waited. The answer was true when the leader took the request in, or when the lifetime was given if that is later. The key ends on time.
A request that is sent after another's reply is not affected.

## Cause

A transaction's time is fixed with its proposal, and its place in the order by the largest of its shards' proposals. So it can come after a transaction that has a later time.
The fix of the wider bug makes up for that only if the other transaction has given the lifetime.

## Fix

A transaction that looks at a key with a deadline is [dated](../dating.md) while it holds its locks on all its shards, and the date is logged before the vote. That also ends
[the same flaw in expiry](key-is-seen-alive-after-a-later-one-expired.md). [A script's `PTTL`](script-sees-the-ttl-of-its-run.md) needed a fix of its own, as did [lifetimes on two shards](ttls-of-two-shards-count-from-two-instants.md).

## Test

`testing/sim/tests/sim/time.rs`: `a_block_sees_no_more_of_a_lifetime_than_one_that_it_comes_after`, and `a_block_sees_no_more_of_a_lifetime_than_an_earlier_one_saw_of_another_key_with_that_deadline`.
`dating.rs` has the other orders, a leader's failure at each step, and random races. The mutants are `NeverDated` and those after it in `time.toml`.

## Cost

Disk format 10 and peer protocol 16, and [up to three message delays and a sync](../dating.md#cost) for a transaction that meets a deadline.

## Attempts that failed

Two were built, and run in the simulator. Each made the first test pass, and neither ended the bug, so neither was kept.

1. A `PTTL` in a transaction of several shards claimed its key as a write. In any transaction that writes, it dated the deadline's entry in the expiry index anew, with the instant that it had counted from.
   But a lone `PTTL` writes nothing, and does not wait for a claim. It said 974, its client then set the mark, and the block saw the mark and said 979.
2. So every `PTTL` was also made a write, which goes through the log and dates the entry. That ended the case above, and the lone `PTTL` took 10 message delays instead of 2, as it waited for the block.
   But the entry belongs to one key. With two keys that had one deadline, a block read 974 of one and set the mark, and the held block saw the mark and read 979 of the other. That is the second test.

So the time must rise with the order across keys, and across shards too. That took a change to the protocol.

These were rejected by reasoning, and not built:

- The other designs in [the journal](../dating.md#options).
- Running such a block as a procedure, like `RENAME`. It would count from its fetch, and its vote checks the deadline but not the time, so it too could come after a later reader.

## Review

A model review could not bring this bug back, but found two new ones in the fix. Both are [fixed](../dating.md#review).
