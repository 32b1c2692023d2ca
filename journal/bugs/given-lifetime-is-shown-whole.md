# A transaction showed all of a lifetime that it had given, after part of it had passed

Status: fixed.

## How it showed

A block, a pipeline or a script set a hold of 1,000 ms, read its `PTTL`, and wrote to another shard, which stalled for 0.4 s. Another client saw that the hold did not exist yet.
The transaction then said that 1,000 ms were left, and the hold ended 0.6 s later.

## Cause

A lifetime that the transaction itself had given counted as independent of the time. So the part got no date, and both the deadline and what was left counted from its proposal.

## Fix

`TTL`, `PTTL`, `EXPIRETIME` and `PEXPIRETIME` of such a key now need a date, from which the lifetime counts. They are [new operations](../one-moment.md#the-design), so open transactions in older logs keep their meaning.
A `GET` of the key needs none: it shows only the transaction's own write. A script that reads the `EXPIRETIME` still fixes the deadline that it saw.

## Test

`a_lifetime_that_a_request_gives_and_shows_is_true_when_it_takes_effect` in `testing/sim/tests/sim/dating.rs`, with the mutant `GivenLifetimeIsShownWhole`.

## Cost

Such a transaction takes six message delays in place of three, if it has several shards.

## Attempts that failed

None.
