# A replaced leader answered a stale read with the help of an excluded replica

Status: fixed.

## How it showed

s0c is excluded. The leader is paused and replaced, and its successor commits a write. The old leader wakes where it reaches only s0c, and answers with the old
value.

## Cause

The successor recovered without s0c, which so never heard of it, and still answered the old leader's read index.

## Fix

Exclusion is deleted. Every start counts every replica, so both peers of three save the epoch of each new process.

## Test

`testing/sim/tests/sim/absences.rs`: `a_replaced_leader_answers_no_read_with_the_replica_that_was_away`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

None was built. Counting only members in the read index would mend this symptom and none of the losses.

## Review

Read against the census, the epochs and the handover. Nothing was found, and the sequence that showed the bug held again. Seeds do not find
this loss [under the old rules](../counting-every-replica.md#the-old-rules-under-the-simulators-new-faults), so its directed test is what guards it.
