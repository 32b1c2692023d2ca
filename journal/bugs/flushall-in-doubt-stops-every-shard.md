# A `FLUSHALL` that met a failing shard stopped every shard

Status: fixed.

## How it showed

A shard lost its majority just before a `FLUSHALL`. All other shards then refused every key until it was back.

## Cause

They had voted on the flush as soon as they had the failing leader's proposal. A flush locks all keys, and a vote cannot be taken back.

## Fix

A flush is voted on only once its timestamp is final, which takes a majority of every shard. Until then it can be abandoned. A shard that fails just after that still
stops the others, and so it does if another shard's leader changes before it has abandoned the flush. No atomic flush can avoid the first.

## Test

`testing/sim/tests/sim/walks.rs`: `a_flush_that_meets_a_failed_shard_does_not_stop_the_others`. The transcript `flush` holds its vote back one delay later.

## Cost

A flush takes one more message delay.

## Attempts that failed

None.

## Review

Read only. A later vote changes no safety rule, and the transcript `flush` tests the same case one delay later.
