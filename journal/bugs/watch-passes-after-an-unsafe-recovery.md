# A `WATCH` on a lost write could pass for another write after an unsafe recovery

Status: fixed.

## How it showed

In a directed test, with a wall clock that stands still. A client of another shard watched a key. An unsafe recovery lost the watched write, the key was written again, and the guard held.

## Cause

A version is a timestamp. Those follow the wall clock, but only count up while they are ahead of it, as after one clock has been fast. Both histories then counted on from the same saved clock.

## Fix

At an unsafe recovery each replica's clock skips up to 2^20 microseconds, by an amount that the random origin decides. A given write then has the watched version about once in a million such cases.

## Test

`testing/sim/tests/sim/watches.rs`: `a_write_after_an_unsafe_recovery_does_not_pass_for_a_watched_one_that_was_lost`.

## Cost

The shard's timestamps may be a second ahead of the wall clock just after an unsafe recovery.

## Attempts that failed

None. Certainty would take the origin in every watch. But a replica repeats each verdict when it applies the log, also under a later origin, and must get the same.
A shard that is initialized again skips nothing. It starts from the wall clock, and can repeat a version if other shards' timestamps then bring it to just that one.

## Review

The test fails without the fix. Read for a skip that is lost: it is saved with the new origin, and every kept replica skips, so the largest clock does too.
