# A sound majority with an excluded replica stayed down beside a node that was only cut off

Status: fixed.

## How it showed

s0c is excluded and comes back. s0a is cut off from its peers, but answers the operator. The shard refuses everything, and `confirm-not-restored` exits 0 and
changes nothing.

## Cause

The command counted every node that answered HTTP as present, and so named no electorate.

## Fix

Exclusion and the electorate are deleted. The two serve by themselves.

## Test

`testing/sim/tests/sim/absences.rs`: `one_that_was_long_cut_off_does_so_at_once`. `crates/cli/tests/cluster/majority.rs`:
`a_replica_returns_from_a_long_absence_after_others_have_died`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

None.

## Review

Read against the census and the operator's statement. Nothing was found, and the sequence that showed the bug held again.
