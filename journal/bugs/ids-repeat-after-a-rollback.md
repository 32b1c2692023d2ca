# After a whole shard went back with its clock, its nodes used old transaction ids

Status: fixed from level 3. [The design](../two-histories.md) noted it, and a model staged it.

## How it showed

All folders of one shard were put back to copies, and the other shard ran on. That is outside the promises, but it also spoiled later writes to the sound shard.

- If a node started at the same wall time as in the undone history, its first write got the outcome of an undone one. It was acknowledged, and never applied.
- If it started at an earlier time, its writes to the other shard were never answered. So were they if restarts had put the undone rounds ahead of a right clock.

## Cause

An id has the round of its node's fence and a sequence number. Both followed the wall clock, and the other shard remembered the undone ids and their horizon.

## Fix

A process adds 55 random bits to its first sequence number, so no id repeats.

A leader answers `TooOld` to a part that it ignores. A delegate that still awaits it knows that another process has released it. It gives its later ids a random tag in place of the origin, and so has a horizon of its own.
It disconnects the clients of the ignored writes, for to a former process the same answer can mean that they were applied.

## Test

`histories::ids` in the simulator catches `IdsRepeatAfterRollback` and `DelegateStaysBehindOldHorizon`. `rollbacks::the_clients_of_a_shard_that_went_back_with_its_clock_…` runs on real processes.

## Cost

One short message for each late duplicate, and one comparison for each id. A step of a move that was ignored waits for its deadline, or for another leader.

## Attempts that failed

None was built. A random tag at every start would leave a horizon for each restart in every shard, for ever. Jumping above the old horizon would let a former process release its successor's transactions.
