# A script can get a permanent error for a lifetime that it has replaced

Status: open. A model reviewing [the fix for its kin](sound-lifetime-is-blamed.md) found it.

## How it showed

In the simulator, a script ran `SET k 1 PX 1500`, `EXPIRE k 15` and `TTL k`, in a block whose 200 other `TTL`s on that shard outdated every attempt. It was told to "give whole seconds", where `REFUSED` was due.
A token would save that error. Nothing is applied. It has not been staged on real processes.

## Cause

`Part::lifetimes_read_back` counts every lifetime that comes before a read of its key's `TTL`, even if a step between the two has replaced it.

## What is left

No fix was tried. One would pass over a lifetime that is replaced without a condition. It must show that such a lifetime cannot itself outdate an attempt, as one of a few milliseconds might.

## Test

`outdated_scripts::nor_if_another_has_replaced_it` is expected to fail.
