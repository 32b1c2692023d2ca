# Lookups of a dead host's name kept a sound leader from reading its disk

Status: fixed.

## How it showed

A dead replica's name took 30 s to fail. Within half a minute the leader's clients waited for ever for keys that were not cached.

## Cause

Every dial began another lookup and abandoned it. They filled the pool of 32 threads that also reads the disk.

## Fix

A name has at most one lookup at a time, on a thread of its own. See [slow name lookups](slow-name-lookups-keep-shard-down.md).

## Test

`dials_that_give_up_share_one_lookup_which_outlives_them_and_holds_up_no_other`, in `crates/server/src/net/names.rs`.

## Cost

A thread for each name that is being looked up.

## Attempts that failed

None.

## Review

The test fails if lookups are not shared, and the first case holds on real processes. A node dials peers in one place only, which uses these lookups.
A lookup that never returns would keep its name at the old address until a restart.
