# Read errors that passed left tables damaged for good, and made a sole replica quarantine its data

Status: fixed.

## How it showed

Reads of tables failed with EIO for a while, and no byte was damaged. A shard of one replica quarantined its data 5 s later, and stayed down. Three replicas said until a restart that they could not repair their tables.

## Cause

A diagnosis was made once, so a hole was never read again. One read that had waited was enough for a rebuild, even if it had since succeeded. And with no peers, "every peer is unable to help" was true.

## Fix

- Each round of the repair reads one block of each hole that has no patch, taking them in turn. If it is sound, the table is diagnosed anew. Holes that remain keep their patches.
- A replica without peers is never rebuilt for a damaged block: there is nothing to rebuild it from. Any other is rebuilt only if, after it has copied a snapshot in vain, the hole is still there and a read still waits.
- The same mistake was in opening a table. If a copy of its list of blocks cannot be read and the other is not intact, the node now stops with that error, and does not quarantine its store.

## Test

- `crates/storage/src/store/tests/repair.rs`: `a_block_that_can_be_read_again_needs_no_peer`, `a_hole_keeps_its_patch_when_another_heals`, `a_table_that_cannot_be_read_when_it_is_opened_is_not_taken_for_corrupt`.
- `testing/sim/tests/sim/damage.rs`: `a_sole_replica_outlasts_damage_that_passes`, `three_replicas_outlast_damage_that_passes`.
- `crates/cli/tests/cluster/quarantine.rs`: `a_running_node_that_no_peer_can_repair_keeps_its_copy` used to require the quarantine. It now requires that the damaged table stays in place, that other keys are served, and that all data is back once the bit is.

## Cost

One more read for each hole in each round. A node with lasting bad sectors under both lists of one table does not start, as with one under its manifest, until an operator gives it an empty folder.
A sole replica whose replay needs a damaged block waits.

## Attempts that failed

None.

## Review

A model review found no fault. A hole keeps its patch only if it has the same blocks, and so the same range. The storage runs' [power cut](one-bit-on-each-replica-after-crash.md#review) damages every replica, a sole one too, and later undoes that. Every store must then heal.

The replaced cluster test is at least as strict about the data. It no longer accepts a dead connection for a refusal, requires the table to stay byte for byte, and requires every key back without a restart. Putting back a quarantined copy is still tested
by two others in that file. But the old test was the only one in which a *running* node gave up its store. `a_running_replica_that_no_snapshot_fits_is_rebuilt_only_once_a_read_waits` now does that in the simulator. No test does it with real processes.
