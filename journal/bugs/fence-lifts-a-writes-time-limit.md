# A write that a leader kept across a fence lost its time limit, and overwrote a later one

Status: fixed.

## How it showed

In a directed test, after a review. A leader had proposed two large writes without tokens, and had yet to log them, when a peer restarted and raised a fence. The leader campaigned, and was paused for 4 s.
It then won, and proposed the two again. The throttle held the second back, so a new `SET` of the same key went first. That was acknowledged, and then overwritten by a write that was 4 s older.

## Cause

A leader keeps its unlogged parts across a fence, and queued them again without their [time limit](delayed-write-overwrites-later-ones.md). But a proposal that was never logged holds no place in the order.

## Fix

An open transaction remembers its limit, and is queued again with it. A late one is refused through the log, as any other new leader would do.

## Test

`testing/sim/tests/sim/late_writes/mod.rs`: `a_write_that_is_kept_across_a_fence_keeps_its_limit`, with the mutant `FenceLiftsTimeLimit`. Where the limit must not fire: `a_fence_alone_refuses_no_write`.

## Cost

A few dozen bytes for each open transaction. Such a write is refused if the election takes over a second. No format changes.

## Attempts that failed

None.

## Review

A model review asked, by reading, whether the kept limit can refuse a write that commits. It cannot.

- The queued part takes the path of any copy that arrives late. The new scheduler starts only once the whole inherited log is applied, and `is_new` comes before the limit. So a part that was logged after all gets its status.
- A vote on an unlogged proposal never counted, for that needs a majority to hold the proposal under the same ballot. Nor did a delivery ahead of the log.
- Another shard that has proposed it cannot decide without this shard's vote. The refusal is an abandon entry, which is told to nobody before it has committed, and then to those shards too.
