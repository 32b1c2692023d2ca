# A hash whose due fields cost too much to remove stopped for good

Status: fixed.

## How it showed

6,000 scattered fields of a hash with 200,000 ended together, under a key of 200 bytes. The hash then refused everything, even `DEL`. `SCAN`, `KEYS` and `DBSIZE` were refused too, and the shard's other keys were no longer expired. No release had this.

## Cause

One step removed about 2,000 fields, by an estimate of their size. Scattered fields have a page each, and every page is named after the key. So the step passed the cost limit, each time.

## Fix

The step also stops at a real cost of 4 MiB. It starts at no more than half of the limit, so it fits.

## Test

`no_removal_costs_more_than_a_transaction_may` in `testing/sim/tests/sim/field_lifetimes.rs`. The simulator now also fails on any expiry that is rejected.

## Cost

A large hash takes more steps, which now follow each other without a pause.
