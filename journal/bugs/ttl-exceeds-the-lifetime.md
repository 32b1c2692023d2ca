# A `PTTL` in a transaction of several shards could exceed the lifetime that was given

Status: fixed.

## How it showed

In a directed test, after a review. A block had `PTTL seat` and a command for another shard, whose part was held back for 10 ms. Meanwhile another client sent `SET seat ann PX 1000`, which was ordered first.
The `PTTL` said 1008. No single instant explains that, so it breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable). Pipelined commands share a transaction, so they can see it too.

The excess is the time between the two proposals. The stored deadline is right, and so is the answer if it is counted from when the request was sent: the key does not end before that.

By the code, `PEXPIRETIME` is not affected. Nor is a script, `RENAME` or `COPY`: they count from the fetch that brought the deadline. Nor is a transaction of one shard, which waits in the order of its proposal.

## Cause

A transaction's time is fixed with its proposal, and its place in the order by the largest of its shards' proposals. So it can come after a write that has a later time.

## Fix

The transaction is now [dated](../dating.md) when it holds its locks, which is after the write. The first fix was then needless, and its code and its prefetch were removed. The rest of this page describes that one.
The two tests in `time.rs` remain, and expect what is really left. The mutant is now `NeverDated`.

A deadline's entry in the expiry index now holds the time at which it was given, also if it is the same deadline as before. In a transaction of several shards, a `PTTL` that goes to the client counts from that time if it is later than the transaction's own. Both times lie between the request and its reply.

The answer depends only on the data, so a new leader votes the same, and nothing is abandoned. Only the vote looks the entry up. A replay takes the voted number, so neither the applier nor a repair depends on the expiry index.

A transaction still has one time for each shard, fixed with its proposal. So a `PTTL` can be as old as its request, as a [lifetime](../../docs/commands.md) counts from then: two lifetimes in one block may be counted from different instants, and one that overlaps another client's may be the higher although it is ordered later. That was [another bug](ttl-rises-between-overlapping-blocks.md).

## Test

`testing/sim/tests/sim/time.rs`: `a_transaction_that_has_waited_sees_no_more_of_a_lifetime_than_was_given`, with the mutant `NeverDated`, and `an_inherited_transaction_sees_no_more_of_a_lifetime_than_was_given`.
`crates/data/tests/parts/lifetimes.rs` has a deadline that is given again, one that is kept, and a replay without the index. `TTL` is the same step, rounded in the reply.

## Cost

Disk format 9 and peer protocol 15. Eight bytes for each deadline, and an entry is written even if the deadline stays the same. Three more lookups at the leader, two of them by the prefetcher, for each such `PTTL` of a key with a deadline.

## Attempts that failed

These were rejected by reasoning, and not built:

- Subtracting the request's duration at its node. The answer is then too small, so the next `PTTL` rises, and a resend gets another.
- Abandoning the transaction if the key's deadline has changed since its proposal. A key whose lifetime is renewed all the time could then never be read in this way, and a new leader may not abandon what it has inherited.
- Counting from the leader's time at the vote. A new leader would vote another number.

## Review

A model review found no way to a verdict mismatch, or to a key that does not expire.

- A replay runs only after a yes, which has every output in order. So the count of earlier outputs finds the voted number, also in a script's validation and in a batch's member.
- The entry of a key's present deadline is the last one written under its name, and compaction drops only stale ones. So a new leader finds the same time. Nothing else reads an entry's value.
- A write that keeps the deadline passes the old one, so it needs no new entry. One that gives the same deadline at an earlier time dates the entry back, and rightly: it has given the longer lifetime.

It had one new bug. Unlike pages and deletion records, the entry was not prefetched. So a slow or damaged table of the expiry index stopped the leader's event loop,
and a repair may need that loop for a checkpoint. The entry is now prefetched, so only the request waits. `lifetimes.rs` checks that the vote needs nothing else.
On real processes, with that entry damaged on all three replicas, a block with `TTL` hung the leader, and writes to another key went unanswered or were refused. Now only the block is refused, as damaged, and the leader stays.

A further model review found that this missed a value of more than 16 KiB. The prefetcher only warms such a record, so it did not learn the deadline, and the leader hung as before on real processes.
It now copies the record, once for each request. Its cluster test [went with that fix](../stricter-checks.md#tests-that-changed-with-the-dates).
The prefetch changes no verdict. As with any record, the loop still reads the entry itself for a part that it has inherited, or that the prefetcher has passed on under overload.

What is left is a breach of promise 2 that no document had allowed, so it was listed as [another bug](ttl-rises-between-overlapping-blocks.md).

The copy of a large record in `fetch_expensive` had a model review. It only warms the cache, changes no verdict, and stops at the request's limit on cost.
