# A transaction that panics at each replay stopped its shard for good

Status: fixed, for a panic while a transaction runs. The manual listed it as a limit, and a model reproduced it.

## How it showed

The pages of a hash were taken out of all three stores, with valid checksums, which stands for any bug that makes a step trip an assertion. With an `HSET` in the logs, every replica panicked at every start.
With a new one, each leader panicked before its vote, and its successor inherited the transaction. `force-apply` passed neither, so what remained was a backup.

## Cause

`force-apply` acts on a run's result, and a panic has none. Release builds abort, so it cannot be caught. Nor did it say which transaction was running.

## Fix

A panic names the transaction. With `skip:` before its id in `force-apply`, nothing runs it. An applier saves only its token, and a leader votes against it or delivers it without its writes.

That loses those writes if it had committed, so it stays the operator's decision. A node that skipped by itself would turn one machine's faulty memory into a wrong answer.
A panic outside any transaction still needs a corrected program, and so does one in the replay for a peer's repair.

The first version had four gaps, which a model then staged. A leader still ran a skipped transaction of one shard that needed no vote, and a skipped script that its delegate sent again. An open batch was only turned back, and came again under a new id. And a skipped batch saved no tokens.
Each member of a batch is now rejected, since nothing says which is to blame.

## Test

`a_committed_transaction_that_panics_at_each_replay_is_skipped` and `an_open_transaction_that_panics_at_each_leader_is_voted_down`, in `verdicts`. The simulator's `histories::skips` catch the mutants in `skips.toml`.

## Cost

Two stores to a thread-local for each step of a leader, and for each delivery of an applier.
