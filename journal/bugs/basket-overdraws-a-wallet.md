# Two bookings in one block overdrew a wallet

Status: fixed.

## How it showed

The booking script, twice in one `MULTI`, took 240 from a wallet of 150, or charged two buyers for one seat. The manual described this, but nobody who composes two correct transactions expects it.

## Cause

Every `REQUIRE` was judged first, on the state before the transaction.

## Fix

A new operation is judged in its place among the steps. The old one keeps its number and its meaning as `Op::RequireBefore`, for the logs that have it. A token's fingerprint is of the commands' words, and a `REQUIRE`
still takes one position, so saved answers still fit their resends.

- **Escrow.** A test of `GE t` after the part's own adds of `a` is a test of `GE t - a` on what the part finds. So only the claim's threshold moves, and baskets on a hot counter still pass each other.
  The other option was to claim such a key whole, as a batch does, which would have made them take turns. Claims are now sorted stably, to keep the steps' order.
- **A false requirement still outranks an earlier failure.** On two shards it does so anyway, because neither knows of the other. So after a failed step, which changes nothing, a part goes on as far as its last requirement.
  Only a part that has passed the cost limit cannot, and now reports that.
- **After a script's error** the later commands do not run. A requirement that would have seen their writes is dropped, or it would hide the error.
- Pipelined scripts that call `REQUIRE` can now share a transaction.

## Test

The transcript `requirements`, and `the_first_requirement_declines_that_would_if_each_step_ran_alone`. The simulator's reference model used the product's `certify` for whole transactions, so it could not have seen this bug.
It now also runs their steps one at a time. Seeds 10, 479 and 479 caught the mutants `RequirementMissesOwnWrites`, `EscrowMissesOwnAdds` and `FailureHidesLaterRequirement`.

## What went wrong

The first version missed that `MSETNX` made one shard's writes depend on a guess which another checked. That one stopped at a failure, so a requirement could be judged on a wrong guess, and the block got `DECLINED` for `EXECABORT` or the reverse.
Nothing was applied either way. A property test found it, in its 3,741st case.

Checking guesses after a failure would have changed the verdicts of steps in old logs. So `MSETNX` in a block or a script became a procedure, whose expectations are always checked, and the guessing steps are now only replayed.
That costs three steps for each key where it took two, and its block cannot join a batch. We did not measure the speed. Outside a block it is unchanged.

It saved few lines, because replaying needs most of the old code. Saved answers also needed care. They hold outputs by position, so the procedure keeps a position for each argument, and an answer that no run produced is recognised by its positions.
The simulator caught a first version of that test which also matched requests without any `MSETNX`.

## A model review

It sent 19,831 baskets between three wallets on three shards, which kept reaching both bounds, through six kills and two pauses of leaders. No read saw a bound broken, and the final balances matched the replies.
Of 1,152 random blocks with no requirement after a write to its key, two got another reply than from version 0.1.0. Each had a script that failed, a second script, and then a false requirement. They now get the script's error for `DECLINED`.
