# After `bootstrap --lost-shard`, a write could be acknowledged although only the leader had saved it

Status: fixed.

## How it showed

A shard was lost and initialized again at the moment when the new history drew the old one's ballot. A write through a node of another shard was then
acknowledged with both followers stopped, and was gone when the leader's disk was lost.

## Cause

A node keeps each replica's acked index for as long as the ballot stays the same, so it counted the old history's acks for the new blocks. Only the wall clock
kept the ballots of two histories apart, and a few restarts put the rounds ahead of it.

## Fix

A ballot has a last field, which its candidate takes from its process's random boot id. A process never campaigns twice in one round, so two histories share no ballot.
That covers acks, votes, proposals and log positions alike, and histories of one origin too. A history whose ballots are the lower is told so, as before.

## Test

`testing/sim/tests/sim/histories.rs`: `the_acks_of_a_lost_history_do_not_count_for_the_new_one`. Its wall clock stands still.

## Cost

Four bytes in each ballot, on the wire and in the log. Two histories that reach the same round with the same leader still collide once in four billion times.

## Attempts that failed

None.

## Review

The test fails with a constant last field. The boot id comes from the system's random source. Read for a process that campaigns twice in one round, and for two candidates with equal ballots. Neither was found.
