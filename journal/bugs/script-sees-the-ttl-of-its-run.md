# A script could see more of a lifetime than a read that is ordered before it

Status: fixed.

## How it showed

In a directed test, and [on real processes](../promise-check-earlier.md#time-against-order-on-3b40752). A script reads `PTTL hold` and sets `sold`. Before it commits, another client sees less of the lifetime, and then `sold` absent.
No single instant explains the script's `PTTL` and its write, so it breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable).

It took a script that is certified after its run, and that the leader cannot run again: one of several shards, or one that needs more work or other keys than a leader has at hand.
That includes a script that only reads, beside another command in a `MULTI` or under a token. The excess was the time between its run and its commit.

## Cause

A script runs before it holds any lock. Certification compared the deadline that it saw, but not the time, which has always moved on.

## Fix

The time is certified too, so the run must count from the time that it will get.

- A `TTL` or `PTTL` that a script is shown leaves `Expected::Left`, with the shard's time from which it counts. At any other [date](../dating.md) the part is stale. **Safety rests on this, and on the date being true.**
- A leader that runs a script of its shard again knows the date. Otherwise the delegate [guesses a time in the near future](../../crates/commands/src/script/forecast.rs), from the shard's last answer and the delay that it has measured.
- If the transaction holds its locks on all shards up to 50 ms before that time, the leader waits for it, logs it as the date, and votes as usual. That time then lies within the holding of the locks, like any date.
  If it is late, too early, or stale anyway, it gets the present time. The stale answer says whether only the time was wrong, and the delegate corrects its guess.

A new leader needs nothing but the logged date, and the transaction can be abandoned while it waits. A script that only reads, and is answered from the records that it fetched, counts from their time as before.
`RENAME` and `COPY` show no lifetime and are unchanged. Lifetimes on two shards [needed a further fix](ttls-of-two-shards-count-from-two-instants.md).

## Test

`testing/sim/tests/sim/dating.rs`: `a_script_that_no_leader_can_run_sees_no_more_of_a_lifetime_than_a_read_before_its_write`, `a_script_that_only_reads_sees_the_same_lifetime_as_its_block` and `a_script_finds_its_time_on_busy_keys`.
Its random races now have scripts of two shards, slow ones, and ones that read beside another command, and 2,000 passed. The first 3,000 seeds of `skein sim` did not reach the wait, so only these tests cover it.

On real processes, the case with a slow script showed the bug in 22 tries of 42 before the fix, and in none after it. The random check of time against order found nothing in 63,850 transactions with 22 changes of leader.

## Cost

Only scripts that are shown what is left of a lifetime pay, and not if their leader can run them. Calls a second on 2 × 3 with 1 ms links, one run of 1.5 s each, on a machine with three times as much work as cores:

| A script with `PTTL` | 1 client, before | After | 16 clients, before | After |
| --- | --- | --- | --- | --- |
| A rate limiter on one shard | 99 | 91 | 1,115 | 1,257 |
| Renews its own lock, and writes on another shard | 47 | 34 | 644 | 339 |
| One rate limiter for all, with a token on another shard | 47 | 35 | 45 | 26, and 13% refused |
| All overwrite one key on another shard | 49 | 36 | 143 | 23, and 17% refused |
| Reads a key that others keep incrementing, and writes on another shard | 46 | 26 | 481 | 84 |

**A script whose running time varies by more than about 20 ms can [miss its time until it is refused](script-misses-its-time.md).** `PEXPIRETIME` has none of these costs.

A script of one shard that must wait for its time goes through the log even if it only reads. So a full shard [refuses a very large one, and one in a block with a condition](full-shard-refuses-a-reading-script.md).

## Attempts that failed

Dating alone did not reach this case. These were not built:

- Making the run stale if its shard has shown a later time to anybody since. Any `TTL` or expiry shows one, so on a shard in use such a script would always be refused.
- Placing the script at its run, if nobody has used the keys that it writes since. A client that polls one of them would starve it.
- Running the script while it holds its locks. Its keys are known only once it has run, and they would stay locked on all its shards for as long as its node takes, or is down.

## Review

A model review found no wrong answer, by reading:

- A date in the past lies within the holding of all locks. A key that ends after it is deleted only behind the script, and reads of its writes wait from its turn on.
- A guessed value reaches no client uncertified, not in an error either. Each one leaves an `Expected::Left`, and a run with one is never answered from its records.
- That expectation always makes the part need a date, so a new leader and a replay use the logged one. The delegate's guess decides only whether the leader waits, once and for 50 ms at most.

Experiments over links of 1 to 250 ms found [two kinds of script that could never commit](script-never-finds-its-time.md), and [a read that was always refused](dated-read-is-given-up-when-decided.md). They are fixed.
