# A `FLUSHALL` during the upgrade to level 4 could spare databases 1 to 15

Status: fixed.

## How it showed

A model's review cut a link, sent `FLUSHALL` at level 3, and ran `skein upgrade --finalize`. Another client wrote `x` in database 1, and then `y` in database 0. Once the link was back, the flush said `OK`,
and had taken only `y`. No order of the three explains that.

## Cause

At level 3 a flush has steps only for database 0. A node that doubts its level refuses to begin one, but one that had begun went on, and was retried as it was.

A `FLUSHDB` of level 3 is the same transaction. It leaves the right keys, but a feed or a backup takes it for `flushall`, so their copies would lose `x`. That follows from the code, and has not been tried.

## Fix

No node activates level 4 before all are bound to it. So an old flush is right, in the feed too, if it is ordered before all that is proposed after the binding. These were weighed:

| Design | What it lacks |
| --- | --- |
| A node counts as bound only once its own old flushes are answered | The shards finish an attempt whose delegate has crashed and restarted. And a script that began earlier can still call `FLUSHALL`. |
| A bound leader votes against an old flush | A new leader must repeat its predecessor's vote, and only one of them may be bound. |
| A bound leader objects to an old flush as it arrives | One that it has already proposed can still get a late timestamp from another shard. |
| That objection, and a write on each shard between binding and activating, as a barrier | It needs a third pass in `skein upgrade`, and a node that activates without it is unsafe. |
| **That objection, and one to every part while an old flush's timestamp may rise** | Those parts are tried again, where they would have waited behind the flush. |

Both rules are in `delivery/old_flushes.rs`, and apply only on a bound node of a cluster that was founded below level 4. A new leader inherits the flush, and so repeats the second rule.

A leader tells an old flush by the missing step for a database of its shard. A database counts from the proposal of the flip that brings it. Otherwise a flush could reach
the old owner just after the flip, and the new one just before. The node reads its bound level after it has taken a turn's input, which may have been sent because of the binding.

## Tests

`old_flushes` in the simulator has a test for each rule, which catches its mutant. `rolling::levels` shows the refusal on real processes.

No test in CI has a move or a change of leader during the flush, but [a check on real processes](../checking-the-cures.md#a-second-check-of-the-late-fixes) had both. The random seeds never bind a node.
