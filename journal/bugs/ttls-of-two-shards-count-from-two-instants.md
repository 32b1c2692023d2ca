# The lifetimes that a block read on two shards counted from two instants

Status: fixed.

Holds have since been [replaced](../one-moment.md#the-tests-of-the-holds). That entry says what became of the tests named here.

## How it showed

In a directed test. A block had a `PTTL` on each of two shards, and one message between their leaders was held back. Meanwhile a client read the first lifetime, and then the second.
It saw less of the first than the block did, and more of the second. So the block was both before and after it, which breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable).

A `PTTL` on one shard beside a key with a deadline on another had the same flaw. By the code, so had `KEYS` and `DBSIZE`, and a script that [waits for its time](script-sees-the-ttl-of-its-run.md) on several shards.

## Cause

Each shard has its own time, and [read it](../dating.md) when it learned that the block held all its locks. Two leaders cannot learn that at the same instant.

## Fix

A part **shows the time** if it can tell that the time has reached some value: `TTL`, `PTTL`, a snapshot of keys, the deletion of a due key, and [giving a key a deadline](lifetime-begins-after-a-later-time.md). A leader says so with its lock.

- A part that only needs keys to be alive is dated after the votes of those that show the time. What is alive then was alive before.
- If one part shows the time, the transaction takes effect at its date.
- If several do, each leader [holds its time](../../crates/protocol/src/delivery/holding.rs) once the transaction is locked everywhere, and says so. It logs the held time as the date when it has heard the same from the others.
  So the holds overlap, and the transaction takes effect when the last begins. The clock runs on, but whatever shows the time waits. Nothing else does.
- Only transactions that had their locks before a hold began can join it. So new requests cannot prolong one.
- A script has the time held that it expects, once that has come. If two expect their times in opposite orders on two shards, one is abandoned and runs again.
- A script that only reads is answered from the records that it has fetched. If it is shown a lifetime, that fetch must have asked for one, or be a read of one shard. Otherwise it fetches again.
- A hold is given up after 50 ms, or after 12 ms of a shard's silence if something waits. Both limits grow on a slow network, and with the time that the transaction's timestamp took to become final. Its transactions are abandoned, and their delegates try again.
- A hold is not logged. A new leader abandons a transaction that shows the time of its shard and of another, and lacks the date that it needs. No vote on that can count.

A snapshot of keys has since been given [a rule of its own](keys-shows-two-times.md). It waits for holds, but begins none.

No clocks were compared, so the difference between two shards' answers still varied by a message delay. The holds now [move to one instant](one-answer-shows-two-times.md#fix).

## Test

`testing/sim/tests/sim/dating.rs`: `a_block_reads_the_lifetimes_of_two_shards_at_one_instant` and the six tests after it. The random races and the failures of a leader at each step now include such blocks. 3,000 races passed, as did 20,000 seeds and 3,000 with real storage. There are seven mutants.

## Cost

The longest that a request took in the simulator, in message delays of 1 ms, beside three blocks with `PTTL`s on two or three shards in each:

| Request | Without those blocks | With them | And another shard's leader pauses |
| --- | --- | --- | --- |
| `GET` of a key with a lifetime | 4 | 4 | 4 |
| `SET … PX` | 2 | 2 | Under 25, once |
| `APPEND` | 3 | 3 | 3 |
| `PTTL` of one shard | 4 | 4 | Under 25, once |

A transaction that shows the time of several shards takes one more message delay. That includes `KEYS`, `DBSIZE` and pipelined `TTL`s. One that shows the time of one shard and finds a key with a deadline alive on another
takes three more. The first kind may be tried again or refused after a change of leader, or beside a leader that is slow.

Scripts that are shown lifetimes on several shards, and are not answered as reads, abandon each other when they overlap. Of 60 that came one in each delay, all committed, but the slowest took 928 delays, and [more were refused](scripts-with-ttls-of-two-shards-are-refused.md), which is fixed.
A `PTTL` beside them took up to 10.

On real processes (4 × 3, a busy machine, 10 s), nothing was refused. Pipelines of 16 `PTTL`s took 22 ms in the median, and 13 ms before there were dates. `DBSIZE` took 51 ms instead of 38. A lone `PTTL` or `GET` beside them was no slower.

A review compared it with 3b40752, which has no dates either. These are medians in ms, from one run of 4 s each on a busy machine:

| Shards, links and clients | A pipeline with a `PTTL` for each shard | `KEYS` and `DBSIZE` | A lone `PTTL` beside the pipelines |
| --- | --- | --- | --- |
| 4, 1 ms, 8 | 26, now 34 | 58, now 35 | 12, now 12 |
| 4, 40 ms, 8 | 259, now 421 | 590, now 750 | 252, now 245 |
| 4, 200 ms, 8 | 1,215, now 2,049 | 2,840, now 3,670 with 3 of 16 refused | 1,206, now 1,215 |
| 16, 1 ms, 32 | 63, now 278 | 40% refused, now 66% | 21, now 60 |

If one shard is far from the others, a `TTL` or an expiry on a near one waits for up to a round trip to it. Eight clients that read lifetimes on all shards then pass their deadlines now and then: in the simulator 2% at 60 ms one way, and 41% at 100 ms.

## Attempts that failed

Scripts whose times crossed first waited for each other until a hold was given up, and a `PTTL` beside them took 62 delays. That can still happen to blocks that have such a script on one shard and a plain `PTTL` on another.

Dating alone does not reach this case. Nor can anything that never delays or retries: each shard must hear that the other has reached its date before it shows a later time than its own, and that takes a message.

Showing the held time to others instead of making them wait was not built. A lifetime that was given during the hold would either end early, or be read as longer than it was given.

## Review

A model review looked for a transaction with two outcomes, and found none. Whether a part needs a date follows from its logged time and from data that its lock protects, so it is the same under every leader.
That includes runs that stop at a token, a rejection or a due key. A vote on a part that needs one waits until the date has committed, and a hold is given up only before a date is logged.

- `a_new_leader_abandons_no_block_that_its_predecessor_has_voted_on` lets only the delegate hear a vote, at each step.
- `a_block_that_may_be_abandoned_for_a_hold_takes_effect_everywhere_or_nowhere` fails leaders at random. About 4,000 runs passed, in which new leaders abandoned 52,000 parts and 3,800 holds were given up.
- Both fail if a new leader forgets a date. The ordinary seeds seldom reach these rules. With more lifetimes, and nearly every part taken to show the time, 58,000 of them did so 350 times, and passed.

One flaw was fixed. After a refused attempt, a script that only reads could be answered from earlier records whose time had not been held (`a_refused_attempt_does_not_vouch_for_the_time_of_earlier_records`). A model review found that fix (29108270) sound.

A lifetime that was given during a hold could begin after the time which a later block showed. That is [fixed](lifetime-begins-after-a-later-time.md).

Another model review looked at progress. The simulator had 4 to 60 shards, links of 1 to 200 ms, syncs of up to 100 ms, and paused and cut-off leaders. Real processes had up to 16 shards.
It found no deadlock, lost wake-up or starved expiry. A lone `PTTL` on a healthy shard took at most 25 ms in the simulator beside a paused leader, and 62 ms beside a link that was cut one way. On real processes it took up to 85 ms instead of 33.
It found three ways to be refused:

- **A distant shard**, fixed. The limits of a hold followed the nearest node and the average transaction. With a shard 60 ms away and its replicas close together, every read of lifetimes on it and another was refused.
  They now also follow the transaction's own timestamp, up to two thirds of a request's deadline. The test is `a_hold_lasts_long_enough_for_a_distant_shard`.
- **A read that was given up just after its decision**, fixed. The delegate took its replies for lost whenever the timer for a resend ran out, and the hold's extra delay made that happen often on links of about 200 ms.
  The replies now get at least half the time that the decision took. The test is `a_read_is_not_given_up_just_after_its_decision`.
- [Scripts that overlap](scripts-with-ttls-of-two-shards-are-refused.md), fixed later.
