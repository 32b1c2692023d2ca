# A key outlived its deadline if all replicas were down when that passed

Status: fixed.

## How it showed

All replicas were killed, and restarted after a hold's deadline. The hold was still there, and later deadlines had moved by the length of the outage.

## Cause

The shard's time went on from the log. The wall clock cannot be used, since one that is ahead would end every lifetime early.

## Fix

Each node keeps the sealed file `time.note`, with the shard's origin and time, the boot id, the time namespace's offsets and `CLOCK_MONOTONIC_RAW`
(`crates/server/src/time_note.rs`). A process that starts with the same boot id, offsets and origin goes on from that, plus the elapsed time less the drift.
After all of a shard's machines have rebooted, keys still end late: nothing tells an outage from a wrong clock.

## Test

`crates/cli/tests/cluster/time.rs`: `a_lifetime_runs_on_while_every_replica_is_down`.
`crates/server/src/time_note.rs`: `a_note_counts_only_by_the_clock_that_it_was_made_with`.

## Cost

One small file, which is written off the event loop after each election and about every 100 s.

## Attempts that failed

None.

## Review

Read for a note that is ahead: an old one, one of a lower ballot or another origin, and the order in which the clocks are read. None found, as long as no two boots share a boot id.
The cluster test fails with this fix alone taken out.
