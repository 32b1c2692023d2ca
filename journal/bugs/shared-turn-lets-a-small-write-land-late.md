# A small write got the time that its neighbours' bytes needed

Status: fixed. A model found it, testing shared turns on real processes.

## How it showed

256 scripts of 6 kB shared a turn, and their node was paused. They landed on writes that were sent 3.5 s after their sockets had closed. A tiny `SET` in one round with a large one did the same.

## Cause

The delegate added 4 s for each megabyte of the whole transaction.

## Fix

The allowance is part of [each write's own deadline](../one-deadline.md), and writes that travel together have the earliest. Rounds of large values grow only as far as their link allows. That entry has the cost, and a cure that failed.

A model testing that fix on real processes found one more way. A round is measured before its scripts have run, and took their arguments for their writes. So a pipelined script with an argument of 200 kB, which wrote three bytes, overwrote a `SET` sent 2.15 s after its close.
A script in a round now counts as small. Its arguments still limit the size of the round, and one that goes alone has the time for what it writes.

## Test

`a_small_write_gets_no_time_for_the_bytes_of_its_neighbour`, `a_pipelined_script_gets_no_time_for_arguments_that_it_does_not_write` and `large_values_share_a_round_only_as_far_as_their_link_allows`, in `testing/sim/tests/sim/late_writes/deadlines.rs`.
