# A flipped bit or a bad sector stopped a shard if no peer could supply the range

Status: fixed.

## How it showed

Models testing disks found two cases: [on the last live copy](last-live-copy-damaged.md), and [in the same keys on every replica](overlapping-holes-after-crash.md).

## Cause

Only a peer could repair a table.

## Fix

Each table has [parity](../parity.md). Both cases remain for damage that is too wide for it, and for tables that 0.2.0 has written.

## Test

`a_flipped_bit_in_the_same_keys_of_every_replica_stops_nothing` and `a_flipped_bit_on_the_only_live_replica_that_is_up_to_date_stops_nothing` in `testing/sim/tests/sim/damage.rs`,
`a_page_that_is_lost_on_every_replica_is_mended_without_peers` in `crates/cli/tests/cluster/repair.rs`, and `crates/storage/src/store/tests/parity.rs`.

## Cost

About 2.3% more on disk, and some work in flushes and compactions.

## Attempts that failed

See the two pages above.
