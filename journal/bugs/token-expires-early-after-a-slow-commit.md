# A token expired early after a slow commit

Status: fixed. Found by the simulator, and staged on real processes by a model tracing its seeds.

## How it showed

A block with a token and a key that has a lifetime waited behind another write, and then committed late. `OUTCOME` said `EXPIRED` too early, by as long as that commit had taken. The seeds were `--resize` 77081941 and `--lifetimes` 91047226.

## Cause

`run_without_vote` dated the token and then read the time. Reading the time can tick the token clock and sample it, so a sample from before the commit was above the date of the token.

## Fix

Both come from one reading. `on_token_logged` is given the date, and in debug builds asserts that the clock has not moved since, which covers the other ways to deliver.

## Test

`time::a_token_is_kept_from_its_commit_although_a_sample_was_due_at_its_turn` in the simulator, with the mutant `TokenDatedBeforeSample`.

## Cost

None.

## Attempts that failed

The first test let the mutant live. It sent the token again so late that the next sample, which is right, had taken the place of the wrong one.
