# Colliding field names in a hot script stopped a shard

Status: fixed. Release 0.4.0 had it.

## How it showed

A model reading the code suspected it, and 36 variants with one client did not stage it. A crowd did: each script drew a number on one shard, and added a field with a crafted name to a hash on another. All replicas of the second shard stopped at a verdict mismatch. With [holding](failover-skips-half-a-sale.md) in place, the same crowd only locked that hash.

## Cause

A replay lifts the limit on colliding names, since a revision may store another name than the vote saw. So a step that a script has seen fail at that limit succeeded in the replay, against its expectation.

A node gives a run's error to the shard of its last read, which then votes no yes and replays nothing. That hid it from a lone client. A decider keeps the error itself, and its lender gets a yes with the failing step.

## Fix

A step that expects the collision keeps the limit in a replay. That also applies to what 0.4.0 has logged.

The other limits are not affected: a run keeps no step that was too expensive, and no replay lifts the limit on a collection's size.

## Test

`a_lender_replays_a_step_that_is_expected_to_collide` in `testing/sim/tests/sim/lent_collisions.rs`.

## Cost

None.
