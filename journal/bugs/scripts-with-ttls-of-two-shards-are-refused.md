# Scripts that read lifetimes on two shards and write are refused when many overlap

Status: open.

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

None. `PEXPIRETIME` and `EXPIRETIME` need no hold, so read those for the keys of all shards but one.

## Test

`scripts_that_read_the_lifetimes_of_two_shards_commit_side_by_side` in `testing/sim/tests/sim/dating.rs` is expected to fail. More than half of its 300 scripts are refused, and none if they read `PEXPIRETIME` on the second shard.

## Attempts that failed

Giving a script its turn during a hold, if its time is yet to come, left 154 refusals of 170. Doing without the holds would bring back a wrong answer.
