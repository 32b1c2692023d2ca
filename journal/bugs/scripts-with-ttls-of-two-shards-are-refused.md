# Scripts that read lifetimes on two shards and write were refused when many overlap

Status: fixed.

Holds have since been [replaced](../one-moment.md#the-tests-of-the-holds). That entry says what became of the tests named here.

## How it showed

In a review of the [holds](ttls-of-two-shards-count-from-two-instants.md). Each client ran a script that reads `TTL` or `PTTL` on two shards and sets one of those keys. No two clients shared a key, so
[promise 5](../../docs/promises.md) allows no refusal. The refusal says that the keys keep changing. Nothing is applied, and no answer is wrong.

Calls that committed and were refused on real processes (4 × 3, a busy machine, one run of 4 or 5 s each):

| Links and clients | Before the holds | With them |
| --- | --- | --- |
| 1 ms, 8 | 423 and 0 | 192 and 1 |
| 1 ms, 32 | 1,218 and 0 | 185 and 69 |
| 10 ms, 8 | 110 and 0 | 53 and 9 |
| 40 ms, 8 | 27 and 5 | 8 and 17 |

One client alone was not refused, nor were scripts that only read. With 16 shards, 32 clients had 2 refusals in 615 calls.

Scripts that read a lifetime on one shard and renew one on another are [refused too](lifetime-begins-after-a-later-time.md#cost), less often.

## Cause

Such a script commits only at the [times that it expects](script-sees-the-ttl-of-its-run.md), which its node guesses for each shard separately. Two scripts whose guesses are in opposite orders on two shards
cannot both commit, so one is abandoned. A script that waits for another's hold can also miss its time. Both run again, and meet others.

## Fix

A script now expects [one instant on all its shards](one-answer-shows-two-times.md#fix), so two scripts are in one order everywhere. The rule that abandoned one of them is gone, with its mutant.

## Test

`scripts_that_read_the_lifetimes_of_two_shards_commit_side_by_side` in `testing/sim/tests/sim/dating.rs`. Of its 300 scripts 163 were refused, and now none is. Nor is any that renews a lifetime on the second shard.

On real processes, on a busy machine with 1 ms links, 32 clients had 20 of 268 calls refused, and now none of 330. With 128 clients, 2 of about 2,650 were. Those were not traced, and may have [missed their time](script-misses-its-time.md).

## Cost

A script waits as long on all its shards as on the slowest. With 20 ms links a call took 757 ms instead of 539, in one run.

## Attempts that failed

Giving a script its turn during a hold, if its time is yet to come, left 154 refusals of 170. Doing without the holds would bring back a wrong answer.
