# A volume that was mounted late passed for a sound disk after a true confirmation

Status: fixed.

## How it showed

s0c is excluded. s0b starts before its volume is mounted, fills the empty folder, and commits a write with s0a. It is restarted on the volume while s0a is down
and s0c is back. After a true statement the write is gone.

## Cause

The empty folder was filled without s0c, and nothing marked a disk whose replica had since run on another.

## Fix

Exclusion is deleted, so the empty folder waits for s0c. And peers save the fence with which a replica fills a disk, so its earlier disks [count as
lost](late-mounted-volume-at-tolerance-0.md).

## Test

`testing/sim/tests/sim/absences.rs`: `an_old_or_empty_disk_beside_a_long_dead_peer_waits_for_that`. `testing/sim/tests/sim/outdated_disks.rs`:
`a_volume_that_is_mounted_late_counts_as_lost`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

The deletion alone passes the first case, and leaves the loss if all peers were up when the folder was filled.

## Review

See [the same at a tolerance of 0](late-mounted-volume-at-tolerance-0.md#review). The sequence that showed the bug held again.
