# Pipelined scripts that required an ended field stopped their node

Status: fixed.

## How it showed

A connection pipelined scripts with a `REQUIRE` on a field that had ended but was not yet removed. Its node stopped with "a page is missing". No release had this.

## Cause

A frontend foresees which members of a batch will be declined. It read the field at its shard's time, where it was gone and needed no page, and then certified that at time 0, where it was there.
The view that records a stale run's reads did not pass on that the one under it may lack pages, so a missing page counted as corruption.

## Fix

It certifies at the shard's time, and that view says when it is partial.

## Test

`pipelined_scripts_are_declined_for_a_field_that_has_ended` in `testing/sim/tests/sim/field_lifetimes.rs`.

## Cost

None.
