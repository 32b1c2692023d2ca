# Two operators could make two shards of one number

Status: fixed, also at level 3 once the leader that proposes runs this release.

## How it showed

On real processes, one operator added one shard and another two, while a leader died. Both changes committed. Running nodes kept the first one's servers as shard 2, and restarted nodes
took the second one's from their logs. Both shards then served, and a seat was sold twice. With no fault at all, `add-shard --count 2` brought back a shard that had begun to leave.
The simulator then showed that it could also undo an eviction, and a removal that had finished.

## Cause

A `Resize` fitted any roster with a lower version, and adding n shards raises the version by n. So the larger of two changes that were made from one roster fitted after the smaller, and overwrote it.
Every test of rival additions added one shard each.

## Fix

An addition names the version that it replaces. [The entry on rival operators](../rival-operators.md) has the options, and the audit of all else that wins by a higher number.

## Test

`testing/sim/tests/sim/resizing/rivals.rs` races an addition of three shards against each other kind of change, at every half delay, and runs 150 seeds of operators of all kinds.
The checker in `testing/sim/src/check/rosters.rs` compares the rosters' contents in every simulated run. The mutant is `AdditionOverwritesARival`.

## Cost

An addition now also fails while some shard still has a move open to one that has left. The command repeats it until that move has been cancelled.
