# Stale entries of the expiry index could fill the disks

Status: fixed.

## How it showed

One key got a lifetime of a year and was then overwritten by a plain `SET`, 20,000 times. After it was deleted, the store kept tens of megabytes for good.

## Cause

A plain `SET` does not read the old record, so it leaves that record's entry in the expiry index until the old deadline. No compaction judged such entries.

## Fix

An entry is garbage if its key has another deadline, or none, at the last checkpoint. The memtable is not asked, since a crash can undo it. A key that gets the same deadline again
writes a new entry, above the one that is dropped. The estimate of garbage, the compactions that it starts and purges all use this rule. Routine compactions do not, as it takes a lookup for each entry.

## Test

In `crates/storage/src/store/tests/in_order.rs`: `an_idle_store_drops_stale_deadlines_and_no_others` and `a_deadline_is_not_judged_by_a_write_that_a_crash_can_undo`.

Three tests of the store wrote entries without their keys, and now write both. The one on a faulty disk leaves some entries stale, and lets only those vanish.
In a storage run of the simulator a stale entry may stay in the model if a real store of its shard has dropped it.

## Cost

A compaction that reclaims garbage in the expiry index, and a purge of it, look up the key of each entry.

## Attempts that failed

None.

## Review

Read against repairs, snapshots and a deadline that is set again. No transaction reads the index, and a dropped entry raises the horizon of repairs, so nothing was found.
The simulator still demands every entry whose key has that deadline, and that no key keeps a deadline for good.
