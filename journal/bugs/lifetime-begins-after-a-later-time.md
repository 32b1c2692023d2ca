# A lifetime could begin after the time that a later transaction showed

Status: fixed.

## How it showed

In two directed tests, after a review of the [holds](ttls-of-two-shards-count-from-two-instants.md). In each, one message between two leaders was held back.

- Shard 0 held its time for a block with a `PTTL` on each shard. A client ran `SET … PX` there, and then a `PTTL` on shard 1, which came before the block. But the new lifetime began 3 ms after the time that the block showed.
- A block had a `PTTL` on shard 1. On shard 0 it found a key alive and gave another a lifetime. A `PTTL` on shard 0 that came after the block showed a time 6 ms before that lifetime began.

No lifetime was cut short. But no one instant for each transaction explains the answers, which breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable).

## Cause

Giving a lifetime did not count as showing the time, though the deadline tells any later `PTTL` when it began. So such a part took its time from the clock during a hold, or was dated after the part that decides when the transaction takes effect.

## Fix

Every part that can give a key a deadline [shows the time](../../crates/data/src/internal.rs), as those with a Unix time or with `GT` or `LT` already did. The rules for such parts are unchanged.
No lifetime gets shorter: a part's date is never before its turn, and so never before the leader took it in.

## Test

`testing/sim/tests/sim/dating.rs`: `a_lifetime_that_is_given_during_a_hold_begins_before_a_later_block` and `a_lifetime_that_is_given_by_the_part_dated_last_begins_before_a_later_read`.

## Cost

A write that gives a lifetime waits for a hold, as `PTTL` does. In the simulator it still takes 2 message delays beside blocks that hold the time, but once 19 when another shard's leader pauses.
`a_paused_leader_holds_up_the_time_of_another_shard_once_and_briefly` required 2 there, and now gives it the bound of `PTTL`.

A transaction of several shards that gives a lifetime and meets a deadline has the [costs of one that reads a lifetime](ttls-of-two-shards-count-from-two-instants.md#cost). If it does both on several shards, as two `EXPIRE`s of keys that have
deadlines do, it holds their time. Then it may be tried again or refused after a change of leader, or beside a leader that is slow. This was not measured on real processes.

An [open bug](scripts-with-ttls-of-two-shards-are-refused.md) now also reaches scripts that read a `PTTL` on one shard, and on another give a lifetime and meet a deadline. Of 300 that overlapped in the simulator, 69 were refused, and none before.
With a plain `SET … PX` there, or two `PEXPIRE`s and no `PTTL`, none was.

## Attempts that failed

Only making such a part wait during a hold fixed the first case, at the same cost to `SET … PX`, and left the second.

Keeping blocks from joining a hold was not built: the block of the first case begins its own. Counting the lifetime from the held time would end it early.
