# After a confirmation had readmitted a replica, one lost disk lost a write

Status: fixed.

## How it showed

s0c is excluded, and s0a is cut off. A confirmation readmits s0c, which commits a write with s0b. s0b loses its disk, copies from s0a, and they serve without
the write.

## Cause

The electorate readmitted s0c behind the back of s0a, whose record of the exclusion then let s0b recover without s0c.

## Fix

The electorate is deleted, with exclusion. s0b and s0c serve with no statement, and the empty s0b waits for s0c.

## Test

`testing/sim/tests/sim/absences.rs`: `and_the_shard_can_then_lose_a_disk`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

None.

## Review

Read against the census and the operator's statement. Nothing was found, and the sequence that showed the bug held again.
