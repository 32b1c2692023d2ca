# One flipped bit in a table of 0.2.0 could still stop a shard

Status: fixed. The model that added [parity](../parity.md) had left this.

## How it showed

After an upgrade, a table had no parity until a compaction rewrote it, and the oldest run of a store may never be compacted. So [one bad sector](one-bad-sector-stops-a-shard.md) was as harmful there as before.

## Cause

Parity is made when a table is written.

## Fix

The scrub, which reads every table after a start, rewrites each sound one that has no parity. The new table has the same rows, so no horizon moves and compactions go on. A disk that is short of room is left alone until a later pass.

## Test

`tables_get_their_parity_without_any_write`, in `upgrades`.

## Cost

After the upgrade each node writes its store once more, a table at a time and at under 16 MiB/s. Until the scrub has reached a table, that has no parity.
