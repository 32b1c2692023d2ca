# A `KEYS` that stopped early got other clients' `KEYS` and `DBSIZE` refused

Status: fixed.

## How it showed

One client sent `KEYS *` in a loop on 100,000 keys, whose reply was too large. Another client's `DBSIZE` was refused 6 times of 14. If the first hung up instead, 7 times of 11.
In a directed test, a slow `KEYS` also lost the snapshots that it had yet to read.

## Cause

A session asks for one page at a time, and nobody learned that it had stopped. So each such command kept one of a shard's eight
[snapshots](keys-and-dbsize-show-half-a-transaction.md) for 5 s. And a delegate renewed only the walks that were in flight at the instant of its renewal.

## Fix

The frontend tells the replica when a session does not go on, or is dropped (`crates/server/src/frontend/open_walk.rs`), and the delegate gives up the snapshots.
It renews those of every walk that has moved since the last renewal.

## Test

`crates/server/src/frontend/clients/tests.rs`: `the_replica_learns_of_each_walk_that_stops_before_its_end`. `testing/sim/tests/sim/walks.rs`:
`a_walk_that_its_client_has_stopped_makes_room_for_others_at_once` and `a_slow_walk_keeps_its_snapshots`.

## Cost

None. Eight commands that are really running still take all the room.

## Attempts that failed

None.

## Review

Read for a walk whose snapshots are given up while its session still wants a page. None was found: the next page is asked for whatever the budget is, and a queued answer keeps its walk.
