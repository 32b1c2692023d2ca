# A disk that was known to be old counted towards a majority beside an empty one

Status: fixed.

## How it showed

A write is on s0a and s0b. s0b restarts on an old copy, which is noticed. s0a is replaced or starts empty, and the shard serves without the write.

## Cause

Once all replicas had answered, any majority of complete disks was enough. `skein replace` counted the same way.

## Fix

The census holds when all have answered too. A disk counts as old if any answer shows it, even before its own replica knows. `skein replace` refuses.

## Test

`testing/sim/tests/sim/outdated_disks.rs`: `no_confirmation_lets_a_disk_that_is_known_to_be_old_serve_beside_an_empty_one` and
`a_disk_that_one_peer_knows_to_be_outdated_counts_for_no_other`. `crates/cli/tests/cluster/rollbacks.rs`:
`a_dead_node_is_not_replaced_beside_a_disk_that_is_or_may_be_old`.

## Cost

The shard waits for a newer disk, even if the others happen to have every commit.

## Attempts that failed

None.

## Review

`skein replace` [skipped the census](replace-shuts-out-unmounted-volume.md) if the old server answered with an empty disk. That is fixed. The sequence that showed the bug held again.
