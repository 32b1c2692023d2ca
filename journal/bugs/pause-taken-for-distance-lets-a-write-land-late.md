# A write without a token landed late after a shard had seemed distant

Status: fixed.

## How it showed

In a model review, by a directed simulation. The links from one shard to another held everything back for 300 ms, and five seconds later for 2.5 s.
A write to both was sent as the second fault began. A read after 2.1 s did not see it, and it committed after 2.5 s. [The promise](../../docs/promises.md#4-outcomes-are-definite) is two seconds.

## Cause

A ping that the first fault had held back counted as [the shard's distance](distant-read-is-refused.md). The other leader then kept a transaction without a vote for up to 2.1 s longer, and reads passed it meanwhile.

## Fix

A leader adds no time for distance to a part with a time limit.

## Test

`a_write_does_not_land_late_because_a_shard_once_seemed_distant` in `testing/sim/tests/sim/late_writes/mod.rs`. The mutant is `LateWriteWaitsForDistantShard`.

## Cost

Such a write has the deadline that it had before distances were measured.

## Attempts that failed

Holding back only what the leader hears showed nothing: the write committed within 0.6 s.
