# A refused read of a counter stopped the bookings that only add to it

Status: fixed.

## How it showed

A booking in doubt had added to a counter. Bookings on three healthy shards still committed, until one client polled the counter with an `MGET` of three shards. Then those through the same node were refused too.

## Cause

At a delegate, all transactions of three or more shards share one window for a key, whatever their claims, and so do all scripts. The read's refusal narrowed that window and marked it as lost.

## Fix

A warning of a transaction in doubt goes to a window for the request's own kind of claim (`Class::BehindDoubt`). Warnings of congestion still go to the shared one, which holds back floods of wide transactions.

All adds to a key are still one kind. If one is refused because its `REQUIRE` depends on the transaction in doubt, the others through that node share its window until one of them is answered.

## Test

`a_read_that_meets_a_key_in_doubt_does_not_stop_the_adds_to_it` in `crates/protocol/src/delegate/tests.rs`.

## Cost

A key in doubt gets an occasional probe from each of three kinds of claim. While a delegate has any window, a wide request takes two lookups for each key.

## Attempts that failed

None.

## Review

The change was read, and the first case held again. Nothing else was staged.
