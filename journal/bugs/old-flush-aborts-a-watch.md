# A flush of five minutes ago could abort a watch

Status: fixed.

## How it showed

In a directed test of a suspected false alarm of the simulator's checker. A client watched a missing key that nobody wrote, and `EXEC` answered nil. Nothing was lost, and a retry passed.

## Cause

[A deletion's record](watch-misses-a-key-that-came-and-went.md) is dated by its proposal. One that was proposed just before a period ended could be ordered after a flush that was proposed just after.
It was then forgotten ten seconds before the flush. For those seconds the flush was the key's last deletion, and a watch that named the other took that for a change.

## Fix

A record in its last period is no change if its timestamp is below the one that the watch names. In any other period it still is, since timestamps can fall after an unsafe recovery.

## Test

`testing/sim/tests/sim/watches.rs`: `a_flush_that_outlasts_a_later_deletion_is_no_change`. `a_deletion_is_a_change_although_the_watch_names_a_later_one` in `crates/data/tests/parts/watches.rs` holds the other side.

## Cost

No format changes. But an earlier build gives the other verdict on just such a guard, so a replica that applies the other build's entry for one stops with a verdict mismatch.

## Attempts that failed

None. Keeping a key's record one period longer would do too, but a store may have dropped it already.
