# A recovering replica asked for its leader without end

Status: fixed. Found by the simulator, and not shown on real processes.

## How it showed

In `--storage --resize` 91002025, `WhoLeads` and `Leading` multiplied until the run was stopped.

## Cause

A write waits until the leader of its shard is verified. A replica that follows nobody forgets that of its own shard in each turn, so every answer made it ask again. A question gets two answers, the time and the ballot.

## Fix

After an answer the question is put off for the interval of a retry, unless the leader changes.

## Test

`answers_that_leave_a_leader_unverified_cause_no_further_questions` in `crates/protocol/src/delegate/tests.rs`.

## Cost

None.

## Attempts that failed

A limit on all such questions, answered or not, also ended the storm. But load seed 76 then missed its bound on recovery after a paused shard.
