# A block committed after a resend or OUTCOME had said EXPIRED

Status: fixed.

## How it showed

By reading, and then on real processes, four times in four. A block under a token waited at a paused follower. The wall clocks went two hours ahead, `OUTCOME` said `EXPIRED`, and `GET` showed that nothing
had been applied. Then the clocks were corrected, the follower woke, and the block committed. An application that had read the data, as the error tells it to, and booked again under a new token would pay twice.

The token's own block still ran at most once, and no other answer changed.

## Cause

`EXPIRED` was not saved under the token. It was final only if every later copy met as high a bound on `SENT`, and there are two ways not to:

- One of the two bounds is the leader's wall clock less `keep_tokens`. It goes back with that clock, under a leader with a slower one, or if `keep_tokens` is raised.
- The bounds are fixed when a copy is proposed. A copy of several shards that was proposed just in time can be ordered after one that was proposed too late. This needs no wrong clock, but a copy
  that is still undecided when its `SENT` is `keep_tokens` old. It was found by reading only.

## Fix

`EXPIRED` is saved like any other answer. Its record holds the latest `SENT` that it closes, so the name stays free for a later one. That is never below the floor, since it may replace a forgotten record
that a copy with a lower floor would still have seen. A copy that this record answers writes nothing, so the bound never falls.

## Test

`crates/data/tests/parts/tokens.rs`: `no_copy_runs_after_its_token_has_expired`, for both ways, and `an_expiry_with_another_sent_does_not_let_a_forgotten_token_run_again`.
The first fails without the fix; the second guards the fix itself. On real processes the late block of the first case now gets `EXPIRED`.

## Cost

A token that a wrong clock has turned away stays closed after the clock is corrected, so the application must take a new one. Each `EXPIRED` writes a small record.
A logged delivery now writes more than it did, so the disk format went from 9 to 10, and the peer protocol from 15 to 16.

## Attempts that failed

Two changes to the leader alone were thought through, and not built. Neither closes the second way.

- A bound that never falls below a `SENT` that it has turned away. One request with a `SENT` a day ahead, at a leader two days ahead, would then block all new tokens for a day.
- No bound by the wall clock. A new or restored shard would then run a resend of any age.

## Review

A model review broke the first fix. Every `EXPIRED` wrote the record anew, from its own `SENT` and floor, so a copy with an earlier `SENT` lowered the bound. On real processes, 70 blocks of 70 then committed
after their `EXPIRED`. Where the record had replaced that of a forgotten commit, a delayed copy could even run a second time. Both need one name with two values of `SENT`.

Now only a token that no record answers gets the verdict `TokenTooOld`, which is saved. A saved `EXPIRED` is repeated like any other answer, without a write. The tests, which fail without this, are
`a_copy_with_an_earlier_sent_does_not_reopen_an_expired_token`, `two_expiries_do_not_let_a_forgotten_token_run_again` and the random `a_sent_that_has_had_an_answer_never_runs`.

- On real processes, 70 tokens stayed closed through corrected clocks, `FLUSHALL`, an earlier `SENT` and a kill of all nodes, and took a later `SENT`. They covered pipelines, two shards, scripts,
  a key with a lifetime, and another shard's rejection. 4,000 seeds, 300 storage seeds and the data mutants passed.
- By reading: the record's date is at least its bound, so the floor takes over when it is dropped. It replaces a commit's record only once that has been kept for its time, and never says `ABORTED`.
  It follows from the verdicts and the logged window, so a replay in memory writes the same. A [date](../dating.md) changes no floor.
- Also by reading: a full disk refuses a token that has no record, as before. A flood of old tokens takes room for `keep_tokens`, like one of new tokens.

The second fix (f055e1ce) had one more model review, without experiments.
