# A deposed leader that had decided a script could give another transaction a wrong answer

Status: fixed. A model review found it within an hour of the change that caused it, and no release had it.

## How it showed

In a directed simulator test, an `APPEND` across two shards answered 1 in place of 3. It had missed a write that was ordered before it. It took all of these:

1. A leader decides script S last, and is cut off before that delivery commits. Script T and the append wait behind S, and all three proposals have committed.
2. The successor has only the first steps of S, which are stale. It commits T.
3. The old leader learns the outcome of T from the other shard of T, and has not heard of the election.
4. A step of T fails on what S would have written. Here that is an `ADD` to a key that S had set to a word.

## Cause

A script may pass an uncommitted delivery, because it is then delivered behind that in the log, and keeps its own keys until it has committed. T still counted as such a script when
its outcome came from outside. So the old leader replayed it on the lost writes of S, dropped all its writes for the failed step, and released its keys at once.
Its vote on the append counted, since that proposal had committed under its ballot.

## Fix

A script whose outcome comes from votes first becomes a transaction like any other. So it waits for S, until the old leader steps down.

## Test

`testing/sim/tests/sim/verdicts.rs`: `a_script_that_a_successor_has_decided_does_not_pass_a_lost_delivery`, with the mutant `DecidedScriptPassesLostDelivery`.
It was not reproduced on real processes, where `skein fault` cannot delay a single link.

## Cost

One test for each delivery. Only a deposed leader takes the new branch.

## Attempts that failed

None.
