# A script that only reads sees a key past its deadline

Status: fixed.

## How it showed

A script whose first run was too expensive at the leader was shown a hold of 20 ms, 40 ms after that was set.

## Cause

Validation runs no step once the cost is used up, so it met no due key. The snapshot then read the key with an executor of its own, whose due keys
were dropped, and the script was answered from it.

## Fix

The snapshot's due keys are added to the part's. The verdict is then `Due`, and the key is deleted through the log first.

## Test

`crates/commands/tests/session/guesses.rs`: `a_key_past_its_deadline_is_not_shown_by_the_snapshot_of_a_run_that_was_too_expensive`.

## Cost

None.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
