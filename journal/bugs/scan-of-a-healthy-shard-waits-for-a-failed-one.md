# A scan of a healthy shard waited for a failed one

Status: fixed.

## How it showed

With one write in doubt, `SCAN` and `KEYS` of another slot of the healthy shard were refused until the failed shard was back.

## Cause

A chunk waited for every transaction that the leader had voted on.

## Fix

It waits only for those that flush, or that write a key in the slots that the walk has yet to cover. The lock of a snapshot for `KEYS` covers the same.

## Test

`testing/sim/tests/sim/walks.rs`: `a_walk_waits_only_for_transactions_in_doubt_that_write_in_its_slots`.

## Cost

A chunk's arrival computes the slots of the keys that voted transactions write.

## Attempts that failed

None.

## Review

Read for an acknowledged write that a chunk no longer waits for, such as an add, an expiry or a flush. None found.
