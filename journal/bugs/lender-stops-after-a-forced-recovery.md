# A lender stopped after a forced recovery of its decider

Status: fixed. No release had it. The skip described here [lost data](failover-skips-half-a-sale.md), and the lender now holds the part.

## How it showed

It was first only reasoned. A directed test then stopped the lender at a verdict mismatch, at every start.

## Cause

A decider certifies the second sale of a [chain](../hot-sales.md#4-loans) on what the first has written. The second's outcome got out, and a forced recovery lost both. The lender refused the first, and its data no longer fitted the second.

## Fix

The lender skips such a part and logs that, as it does one whose vote [spans origins](../origins.md#two-histories-in-one-transaction). It does so only if a sale that it had lent for has meanwhile been refused or spanned origins, or if it has inherited the part.

## Test

`a_lender_holds_a_sale_whose_predecessor_its_decider_has_lost` in `testing/sim/tests/sim/unsafe_recovery.rs`, with and without a restart of the lender.

## Cost

In those two cases, a leader whose data is corrupt skips a lent part where it would have stopped. Followers still stop.

## Attempts that failed

The first version asked whether the part had a decider, which the log does not say. So a new leader still stopped.
Naming the decider's origin in each decision was not built, since a new leader can hear the outcome from a third shard before it knows the present origin.
