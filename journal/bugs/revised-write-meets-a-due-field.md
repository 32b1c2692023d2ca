# A hot sale that wrote to an ended field stopped its shard

Status: fixed.

## How it showed

Sales drew a seat on one shard, and wrote it with `HSET` to a hash on another, in which holds kept ending. Within 47 sales, all replicas of that shard stopped with "verdict mismatch". No fault was needed. No release had this.

## Cause

Under a loan, a decider may change the name in an `HSET` whose reply is dropped, since that is sure to succeed. It had been, while any due field postponed every step on its hash.
Once [only a write of the due field itself waits](../field-lifetimes.md#crowds), the verdict depends on the name. The runs with holds have no hot sales, so they missed it.

## Fix

Nothing is lent by a part that appends to a hash whose fields have deadlines.

## Test

`hot_sales_are_whole_though_they_write_to_fields_that_may_have_ended` in `testing/sim/tests/sim/field_lifetimes.rs`.

## Cost

Such sales wait in line at that hash. That was not timed.

## Attempts that failed

None was built. A loan could hold until the hash's first deadline, but its part may still be dated later than that.
