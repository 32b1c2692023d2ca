# A block found a key alive after a key with a later deadline had been seen gone

Status: fixed.

## How it showed

On real processes, in [the check of the promises](../promise-check-earlier.md#a-second-run-on-3b40752), and in a directed test. A block of two shards required `early` and `mark`, and waited for its other shard.
Meanwhile another client saw `late` gone, whose deadline came after that of `early`, and only then set `mark`. The block committed, although its two conditions never held at once.

A request of one shard that waited behind such a block could do the same, and so could `KEYS` and `DBSIZE`.

## Cause

That of [the `PTTL` that rose](ttl-rises-between-overlapping-blocks.md): the block compared the deadline with the time of its proposal. Deleting a key through the log makes all agree on that key, but not on the others.

## Fix

The block is [dated](../dating.md) while it holds its locks on all its shards, and so is a snapshot of keys.

## Test

`testing/sim/tests/sim/dating.rs`: `a_block_that_has_waited_does_not_find_a_key_alive_after_a_later_one_was_seen_gone`, and the random races there.
`walks.rs`: `a_snapshot_that_has_waited_does_not_show_a_key_after_a_later_one_was_seen_gone`. The case on real processes showed in 16 tries of 48 before, and in none of 96 after.

Two tests in `walks.rs` had a block that commits on a key which ended while it waited, and demanded that a snapshot show its write. They now demand that it is declined and that the snapshot is empty.
`a_snapshot_does_not_miss_a_key_that_was_moved_just_before_its_deadline` has the block that commits.

## Cost

See [the journal](../dating.md#cost). A block whose hold ends while it waits is now declined.

## Attempts that failed

None.

## Review

A model review could not bring this bug back, but found two new ones in the fix. Both are [fixed](../dating.md#review).
