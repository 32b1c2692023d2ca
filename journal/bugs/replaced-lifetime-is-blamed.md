# A script can get a permanent error for a lifetime that it has replaced

Status: open only if the replacement has a condition. A model reviewing [the fix for its kin](sound-lifetime-is-blamed.md) found it.

## How it showed

In the simulator, a script ran `SET k 1 PX 1500`, `EXPIRE k 15` and `TTL k`, in a block whose 200 other `TTL`s on that shard outdated every attempt. It was told to "give whole seconds", where `REFUSED` was due.
A token would save that error. Nothing is applied. It has not been staged on real processes.

## Cause

`Part::lifetimes_read_back` counted every lifetime that came before a read of its key's `TTL`, even if a step between the two had replaced it.

## Fix

It passes over a lifetime that is sure to be gone before the next `TTL` of its key: by a plain `SET`, `DEL`, `PERSIST`, or an `EXPIRE` with no option but `XX`.

Such a lifetime cannot outdate an attempt through that `TTL`, however short it is. A deadline that a transaction has given does not pass while it runs, and the `TTL` sees only the replacement.
So it is treated as one that nobody reads back, and a block's later attempts are no longer backdated for it. No message or format changes.

## What is left

The delegate sees only the steps, and a script may have ignored their results. So a lifetime is still blamed if `EXPIRE … GT`, `SET … XX` or the like has replaced it, or if its own condition failed.
Whole seconds avoid the error there. Never blaming a doubtful lifetime was not tried: a script with `SET … NX PX 1500` and `TTL` would be refused for ever, without a fault or a hint.

## Test

In `outdated_scripts.rs`, `nor_if_another_has_replaced_it` has six replacements and the mutant `ReplacedLifetimeIsBlamed`. Another test has six scripts that must still get the error.
`nor_if_a_conditional_one_has_replaced_it` is expected to fail.
