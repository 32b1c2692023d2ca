# A union of 2,500 missing keys failed for a limit in bytes

Status: fixed. Found by a model testing the limits.

## How it showed

`SUNION` and `ZUNION` of 2,500 missing keys, and `BITOP` of 5,000, "would read or copy" over 8 MiB.

## Cause

The expectation behind each read of a procedure counted among the 10,000 operations. And a procedure's error named only the other limit.

## Fix

Those expectations do not count, and the error names both limits. A union reads each key's type and then its members, so it takes up to about 5,000 keys.

## Test

`crates/commands/tests/session/fetching.rs`: `each_read_of_a_procedure_counts_as_one_operation`.

## Cost

A procedure's transaction can have twice as many steps. Its limits in bytes and cost are the same.
