# A lifetime could begin after the time that a later transaction showed

Status: fixed.

Holds have since been [replaced](../one-moment.md#the-tests-of-the-holds). That entry says what became of the tests named here.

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
`a_paused_leader_holds_up_the_time_of_another_shard_once_and_briefly` required 2 there, and now gives it the bound of `PTTL`. The former limit is kept as the expected failure of [an open bug](holds-delay-other-requests.md).

A transaction of several shards that gives a lifetime and meets a deadline has the [costs of one that reads a lifetime](ttls-of-two-shards-count-from-two-instants.md#cost). If it does both on several shards, as two `EXPIRE`s of keys that have
deadlines do, it holds their time. Then it may be tried again or refused after a change of leader, or beside a leader that is slow. The [review](#review) has figures.

A [bug that was fixed later](scripts-with-ttls-of-two-shards-are-refused.md) then also reached scripts that read a `PTTL` on one shard, and on another give a lifetime and meet a deadline. Of 300 that overlapped in the simulator, 69 were refused, and none before.
With a plain `SET … PX` there, or two `PEXPIRE`s and no `PTTL`, none was.

## Attempts that failed

Only making such a part wait during a hold fixed the first case, at the same cost to `SET … PX`, and left the second.

Keeping blocks from joining a hold was not built: the block of the first case begins its own. Counting the lifetime from the held time would end it early.

## Review

A model review found no way for this fix, or for the [longer limits of a hold](ttls-of-two-shards-count-from-two-instants.md#review), to split a commit or change a vote. Neither changes whether a part needs a date, nor its verdict at a given date.
They change when a leader gives a part its turn, dates it or abandons it. It still abandons a part for a hold only if that lacks the date that it needs, and so has no vote that counts.

Real processes (4 × 3 on four cores of a busy machine) had 32 clients, each pipelining 8 keys of its own. These are medians in ms, from one run of 3 s each. 3b40752 has no dates or holds at all. Nothing was refused.

| Pipeline | Links of 1 ms: 3b40752, now | Links of 10 ms: 3b40752, now |
| --- | --- | --- |
| `SET … EX`, keys with lifetimes | 17, 15 | 55, 55 |
| `SET … EX`, new keys | 17, 15 | |
| `INCR` and `EXPIRE`, new keys | 19, 15 | |
| `INCR` and `EXPIRE`, keys with lifetimes | 18, 24 | 55, 97 |
| `SET … NX PX`, keys with lifetimes | 15, 23 | 53, 96 |
| `INCR` and `EXPIRE`, 1,000 keys that all clients share | | 56, 172 |
| The longest lone `SET … EX` beside the fourth row, while another shard's leader pauses | 33, 20 | 56, 60 |

Most of that is the cost of the dates. With a second `INCR` in place of `EXPIRE`, which this fix leaves alone, a pipeline took 93 ms instead of 105. So the fix adds about one message delay.
With 8 shards, 128 clients and 16 keys the cores were saturated, and nothing was refused either. While all of one shard was paused, clients of the others had no refusal, and their lone `SET … EX` took up to 129 ms instead of 74 on links of 10 ms.

Blocks with an `INCR` and an `EXPIRE` on each of two or three shards then ran while a leader was paused about every 0.6 s, for 30 to 500 ms. Every block found its counters equal, and as high as its client's commits. These were refused:

| Links | 3b40752 | Now | Now, without `EXPIRE` |
| --- | --- | --- | --- |
| 1 and 10 ms | 0 of 32,869 | 0 of 21,081 | |
| 20 ms | | 7 of 2,725 | |
| 40 ms | 7 of 3,936 | 54 of 1,802, and 0 of 1,923 without pauses | 2 of 1,664 |

So the fix costs availability where slow links meet failing leaders. On links of 80 ms, one paused leader also made pipelines of `INCR` and `EXPIRE` that touch its shard take 7.6 s, in all three runs, without an error. They took 1.9 s at 3b40752, and 1.8 s without `EXPIRE`.
Probably their shared transaction is refused, and the commands are tried again one by one. At 40 ms they took 1.3 s, and 1.0 s without `EXPIRE`.

Shards that are far apart with their replicas close together were not measured. By the code, such pipelines now share the [refusals of `PTTL` there](ttls-of-two-shards-count-from-two-instants.md#cost).
The fix also [loosened a test](../stricter-checks.md#a-limit-that-was-loosened).
