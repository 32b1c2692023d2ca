# Damage in a large store can go unnoticed for hours

Status: open. It is a limit that the manual has always given.

## How it shows

The scrub reads a table of a store of 33 GB every nine hours. Damage in a table that nothing else reads stays until then. It is never served, but more may join it, on this replica or on others.

## Cause

Only reading finds damage, and after its first pass the scrub reads 1 MiB/s.

## Fix

None. The time is the store's size divided by the rate, so no rate ends it: at the first pass's 16 MiB/s, 500 GB still take eight hours. Which rate a busy disk can spare was not measured, and the rate was left as it is.

## Test

`every_table_of_a_large_store_is_read_within_an_hour`, in `crates/storage/src/store/scrub.rs`, is expected to fail. It checks only the period.
