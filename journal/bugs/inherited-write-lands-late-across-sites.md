# Between far sites, an inherited write overwrote one that was sent over 2 s later

Status: fixed. A model found it, testing sites beside a fast clock on real processes.

## How it showed

Sites were 80 ms apart, and shard 1's clocks a minute fast. Shard 0's leader was killed just after it had logged its part of an `MSET`. Its successor acknowledged a `SET` that was sent 2.1 s after the close, and the `MSET` overwrote that.

## Cause

A write counted as overdue 0.7 s and twelve round trips after its proposal. Even without the round trips, that would be too late for one which was proposed just before its limit.

## Fix

An inherited write is overdue at once, and what conflicts with it waits for its timestamp. [The entry on deadlines](../one-deadline.md#what-a-new-leader-knows) has the cost, and three cures that refused requests.

## Test

`distance_gives_an_inherited_write_no_more_time` and `a_write_that_is_proposed_at_the_last_moment_is_overdue_at_the_next_leader`, in `testing/sim/tests/sim/late_writes/deadlines.rs`.
