# A node's first read of a shard without a majority is refused after 0.74 s, not within half a second

Status: fixed.

## How it showed

Kill or pause two of a shard's three replicas, wait 5 s, and send a `GET` of one of its keys to a node of another shard that has not asked that shard since. It was refused after 733 to 803 ms, in 16 tries of 16,
and alike at 499dc03. A first write took 369 to 545 ms, and later requests under 100 ms. Nothing is lost or wrong.

## Cause

A read is sent without verifying the leader, and `Delegate::sweep` gave up its attempt only after `refuse_us`. The earlier refusal for a shard that has been suspected for
`failover_us` applied only to requests that were not in flight.

## Fix

`sweep` also gives up a harmless attempt once one of its shards has been suspected for that long (`Directory::has_failed`).

## Test

`testing/sim/tests/sim/refusing.rs`: `the_first_read_of_a_shard_without_a_majority_is_refused_within_half_a_second`.

## Cost

A read that is in flight when its shard falls silent for 0.4 to 0.7 s is now refused, as a new one would be. It used to be answered late.

## Attempts that failed

None.

## Review

Reads of one and of two shards were timed at three kinds of node, from 0 to 20 s after two replicas had died or been paused. None kept a key of the healthy shard locked. All were refused within 0.43 s,
except [in the first second of a leader that has lost its followers](read-is-refused-late-by-a-leader-without-followers.md), which was fixed later. The test fails without the fix.
