# A deposed leader could undo half of a commit

Status: fixed, and never released. A model testing upgrades found it.

## How it showed

`MSET a new b new` was acknowledged, and `MGET a b` later gave `new, old`. It took a paused leader, a delayed copy of a part, and a restart of the delegate.

## Cause

From level 3, a leader that ignores a part below a horizon tells the delegate. It did so with `Request::TooOld`, which also means that a shard has never seen the transaction. If the delegate's node led its shard, that abandoned the transaction, although it had voted.
That meaning needs a committed horizon. This one was only in memory, and a deposed leader's.

## Fix

The delegate gets `Notice::Released`, which no scheduler sees. `TooOld` again has one sender and one meaning.

## Test

`late_parts::a_deposed_leader_that_ignores_a_part_undoes_nothing` in the simulator, with the mutant `IgnoredPartCountsAsUnseen`.

## Cost

None.
