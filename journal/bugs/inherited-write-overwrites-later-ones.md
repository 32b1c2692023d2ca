# A write of several shards overwrote one that was sent 5 s after its connection had closed

Status: fixed.

## How it showed

On real processes, shard 1's wall clocks were a minute fast for one write. Shard 0 crashed just after it had logged its part of an `MSET` for both. Five seconds later its new leader acknowledged a `SET` of the same key,
and the `MSET` then overwrote that. [An earlier fix](delayed-write-overwrites-later-ones.md) had named this gap, and the simulator's checker left out writes of several shards.

## Cause

The time limit was checked only at the proposal. The final timestamp was shard 1's, a minute ahead. The new leader proposed the `SET` before it had heard of that, and the `MSET`'s lock then moved behind it.
A sweep does refuse requests behind a stalled transaction, but only 12 ms after the leader has taken over.

Looking for the whole kind, I found a second way that needs neither a crash nor a wrong clock. Timers leave out pauses. So after all of a shard was paused for 5 s, its leader took an open write to be new, and voted on it
after a read had already missed it.

## Fix

See [the entry on overdue writes](../overdue-writes.md). Parts that conflict with an overdue write are rejected until its timestamp is final, and a write that became overdue in a pause is abandoned.

## Test

`testing/sim/tests/sim/late_writes/fast_clocks.rs`, with the mutants in `late_writes.toml`. The checker of abandoned writes now covers those of several shards in every run.

## Cost

One comparison for each request, and a pass over the open transactions every 0.7 s. While a write is overdue, that pass comes every 3 ms.
