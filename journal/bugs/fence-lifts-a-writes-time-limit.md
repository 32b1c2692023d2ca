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

`testing/sim/tests/sim/late_writes.rs`: `a_write_that_is_kept_across_a_fence_keeps_its_limit`, with the mutant `FenceLiftsTimeLimit`. Where the limit must not fire: `a_fence_alone_refuses_no_write`.

## Cost

A few dozen bytes for each open transaction. Such a write is refused if the election takes over a second. No format changes.

## Attempts that failed

None.
