# A move gave the first command of a pipeline the error of another

Status: fixed. Found by two models, one testing the core and one resizing.

## How it showed

`OUTCOME t; PTTL a; PTTL b` answered `ABORTED` for a committed token when a move separated `a` from `b`. A resend in that place got `EXECABORT`, and a `SET` an error about `PTTL`. It took no fault.

## Cause

The three travel as one batch. `Delegate::reroute` applied the rule against `PTTL`s of two shards to all of it, which replaced every member by one failing step. The session gave that answer to the first.

## Fix

Such a batch goes back to its session unanswered, which sends the members one by one.

## Test

`blocking::a_move_that_separates_the_pttls_of_a_pipeline_changes_no_answer` in the simulator, with the mutant `BatchFailsAsOne`.

## Cost

A round for each member of such a batch.
