# A write was acknowledged on a flush that then did not happen

Status: fixed.

## How it showed

A review of the [dates](../dating.md) found it in the simulator. No release had it.

In a cluster of one shard, a block required a key with a lifetime and flushed. The leader dated and delivered it, and then acknowledged an `APPEND` with the length 1. It was cut off before the delivery had committed.
Its successor found the key ended, declined the block, and applied the `APPEND` with the length 2.

## Cause

A transaction that is delivered without a vote keeps its keys until that has committed. The lock that it kept had only the keys that it names, and was no longer a flush's, which conflicts with all.

## Fix

The lock that a flush keeps conflicts with all others.

## Test

`dating.rs`: `a_dated_flush_keeps_all_keys_until_its_delivery_has_committed`, and the mutant `DeliveredFlushKeepsOnlyItsKeys`.

## Cost

None.

## Attempts that failed

None.

## Review

A model review found nothing wrong. The kept lock also loses the mark of a vote, but reads and scans then wait for the delivery's block instead.
