# A storage seed did not replay

Status: fixed.

## How it showed

Of 2,000 storage seeds at 4ed77cb2, seed 1323 gave another trace on each run. The runs first differed in where the nemesis damaged a table.

## Cause

The receiver of a snapshot holds its own tables in a hash map. Dropping that released them in a random order, which decided which file the store reused next.

## Fix

The map is ordered.

## Test

`crates/storage/src/store/tests/reuse.rs`: `the_tables_that_a_snapshots_receiver_holds_are_released_in_a_fixed_order`. With the fix alone, the seed gave one trace in four runs.
