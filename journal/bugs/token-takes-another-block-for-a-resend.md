# A token took another block for a resend

Status: fixed.

## How it showed

A chosen value under a used token got the first block's commit, and was not applied.

## Cause

The fingerprint was a chain of 64-bit XXH3 hashes, whose collisions are easy to construct.

## Fix

It is the first 128 bits of SHA-256 over the words and their lengths. `EVAL` and `EVALSHA` still count as the same.

## Test

`crates/commands/tests/session/resends.rs`: `values_that_collide_in_a_fast_hash_are_other_blocks`.

## Cost

Each block is hashed with SHA-256, with or without a token, since watches need the fingerprint too. A token takes about 9 bytes more on the wire and on disk.

## Attempts that failed

None.

## Review

Two scripts with one SHA-1 [still had one fingerprint](token-takes-a-script-for-its-sha1-twin.md), which is now fixed. The words are hashed with their count and lengths, so no other two blocks have the same input.
