# A clock that NTP was slewing ended lifetimes early

Status: fixed.

## How it showed

A follower's clock was slewed forward by 4 s. When the leader died later, a hold of 3.5 s ended at once, and a second client got it.

## Cause

The shard's time was counted on `CLOCK_MONOTONIC`, which a slew speeds up by as much as 8%. The protocol allows for 0.1%.

## Fix

Over each second, a node counts by the slower of `CLOCK_MONOTONIC` and `CLOCK_MONOTONIC_RAW`, and at most 0.05% slower than the raw one
(`crates/server/src/clock.rs`). So NTP still corrects a fast crystal, and cannot speed the count up.

## Test

`crates/server/src/clock.rs`: `a_slew_neither_speeds_the_count_up_nor_slows_it_much` and `a_fast_crystal_is_corrected_also_after_a_slew`.

## Cost

Reading the time takes two clocks and a shared lock. Lifetimes may end late by 0.05% during a slew, and by the error of a slow crystal.

## Attempts that failed

None.

## Review

Read for a count that goes back or runs fast, as when a thread is preempted between the two clocks. None found. Its tests fail with this fix alone taken out.
