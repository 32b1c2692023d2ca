# At tolerance 0, a volume that was mounted late lost a write unasked

Status: fixed.

## How it showed

s0b starts before its volume is mounted, fills the empty folder, and commits a write with s0a. It is restarted on the volume while s0a is down. It and s0c serve
without the write.

## Cause

Nothing marked a disk whose replica had since run on another.

## Fix

A replica whose disk is not complete says so when it asks for its fence, and each peer saves that round in `HardState::filled`. A disk with a lower entry of its
own counts as lost, for itself and for a peer that recovers. It keeps its log, and catches up. Every recovery inherits the records of all replicas.

## Test

`testing/sim/tests/sim/outdated_disks.rs`: `a_volume_that_is_mounted_late_counts_as_lost`, `a_rebuilt_replica_inherits_what_its_peers_know_of_that`,
`a_disk_that_one_peer_knows_to_be_outdated_counts_for_no_other` and `a_restart_on_the_same_disk_outdates_nothing`.

## Cost

Such a volume needs the same peers as an empty disk. The wire and disk formats changed.

## Attempts that failed

None was built. Remembering every fence would not do: the next fence erases the evidence.

## Review

Two cases were staged, and neither loses a write: a fill whose fence only one peer has saved, and `unsafe-recover` from a volume that was given up. Both are now tests in `outdated_disks.rs`.
In the first, a volume that has gone on without that peer was given up at its next start, though it lacked nothing. That was [another bug](unfinished-fill-outdates-a-sound-disk.md). A given-up volume discards its store
only for a checkpoint that a majority has committed without it, so one peer is enough for that. The sequence that showed the bug held again.
