# A write from a far site landed 2.35 s after its client had closed

Status: fixed. A model found it, testing the promised times on real processes.

## How it showed

A client 80 ms from the leaders sent a slow read and a `SET`, and closed. Its site was cut off for half a second as the `SET` left. The resend overwrote a value that was sent 2.05 s after the close.

## Cause

The frontend let a write start 1 s after its stamp, and took the replica to allow 1 s more. That allowed 1.05 s and four round trips.

## Fix

The write has [one deadline](../one-deadline.md), which follows no distance. That entry has the cost.

Looking for the same mistake, I found that a shard's time loses a message delay at each change of leader, which would lengthen the limit by as much. A new leader now takes that off.

## Test

`distance_gives_a_write_no_more_time` and `a_change_to_a_far_leader_gives_a_write_no_more_time`, in `testing/sim/tests/sim/late_writes/deadlines.rs`.
