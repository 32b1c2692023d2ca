# Fields that ended close together were seen for up to 100 ms more

Status: fixed.

## How it showed

In a hash with a deadline in every millisecond, `HLEN` counted fields 98 ms after their ends. A block could find a field there beside a key that had ended after it. No release had this.

## Cause

It was by design. Every transaction waited for the removal of any due field, so fields were removed in groups, lest clients starve.

## Fix

[Reads leave due fields out](../field-lifetimes.md#crowds), and are answered once the log shows that time.

## Test

`a_crowd_has_just_the_fields_that_the_lifetime_of_a_key_beside_it_allows` in `testing/sim/tests/sim/field_lifetimes.rs`, and `skein-lab sim --holds`.

## Cost

A read that finds a field gone waits for a round of replication, unless an earlier one has logged a later time. Each step on one field looks its deadline up. A block that counts such fields on two shards is now refused.
