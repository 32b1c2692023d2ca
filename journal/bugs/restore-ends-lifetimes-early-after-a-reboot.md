# A restore ends lifetimes that a reboot has lengthened

Status: fixed.

## How it shows

A key was backed up, all its shard's machines were down for a while, and an incremental backup followed. In the restore its deadline was earlier than in the cluster by the length of the outage, so a key of that moment could be missing. A model testing backups suspected it.

## Cause

Each record's deadline became a Unix time as of when it was copied or written. A shard's time stands still in an outage, which puts off all its deadlines without a change to any key.

## Fix

The replay keeps deadlines in the shard's time, follows them through moves, and converts them as of the cut. An idle shard has no change that shows its time, so a run adds a reading to its segments whenever that has shifted.
Backups of 0.2.0 have no readings, and are right if the shard changed anything after the outage.

The test is `a_deadline_that_a_reboot_has_put_off_is_restored_so_even_if_its_slot_has_moved`. It costs a few bytes for each shard and reading.
