# A script runs in place of another with the same SHA-1

Status: fixed.

## How it showed

By reading, while looking for other hashes that clients can make collide. It was not staged on real processes, which takes a chosen-prefix collision
of two valid scripts.

## Cause

The node's cache of sources and each thread's cache of compiled scripts took the SHA-1 for the script, even when `EVAL` had sent the text.

## Fix

`EVAL` and `SCRIPT LOAD` get an error if the cache has another text with that SHA-1. The cache of compiled scripts compares the text, since a leader
runs the scripts of other nodes.

## Test

`a_script_is_not_taken_for_another_with_the_same_sha1`, in `crates/commands/src/script_cache.rs` and in `crates/lua/tests/lua/contract.rs`.

## Cost

Each run compares its source with the cached one.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
