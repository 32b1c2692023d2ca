# Word that a part was arriving kept an abandoned write alive

Status: fixed. A model found it, testing slow links beside a fast clock on real processes.

## How it showed

Shard 1 was receiving its part of a small `MSET` behind another client's large value, and its messages reached shard 0 ever later. A `SET` on shard 0 was sent 2.15 s after the close and acknowledged, and the `MSET` overwrote it.

## Cause

Each `Arriving` restarted the timer that should have abandoned the write. And a leader did not screen arrivals against its own write while a proposal was missing, because the next sweep would abandon one that was in the way. The proposal could come before that sweep.

## Fix

A write is overdue at [its deadline](../one-deadline.md), whatever the timers say. If a proposal is still missing then, it is abandoned before the next request is looked at. That has no cost, since the other shard would refuse a part that came so late.

## Test

`word_that_a_part_is_arriving_gives_a_write_no_more_time`, in `testing/sim/tests/sim/late_writes/deadlines.rs`.
