# A suspended machine's wrong clock ended lifetimes and tokens early

Status: fixed. A model that listed the broken promises found it among the manual's assumptions.

## How it showed

In a directed test of the simulator, a machine slept for 10 ms while its hardware clock gained a day. Its shard's holds and tokens ended at once. A follower did the same when it came to lead.
It was not staged on real processes, since no machine could be suspended.

## Cause

The node's monotonic clock counts a sleep, so that [a write cannot outlast its limit](../stamps.md#a-clock-that-counts-a-suspension). But the kernel measures a sleep by a wall clock. One number served as an upper bound
on elapsed time, for the age of requests, and as a lower bound, for the shard's time.

## Fix

The host tells the replica how much of its clock is sleep, and the shard's time leaves that out. Peers that were awake supply what is missing.

Alone, that would let a write which had waited for a sleeping shard look new. So a leader that has slept steps down, and no replica that has slept accepts a time limit from before the next ballot.

## Tests

`testing/sim/tests/sim/early_ends.rs`, with the mutants `SleepEndsLifetimes` and `LeaderOutlastsItsSleep`.

## Cost

An election after any sleep of a leader. If a majority sleeps, lifetimes can end late by as much, as after a reboot.
