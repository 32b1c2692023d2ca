# A token takes a script for another with the same SHA-1

Status: fixed.

## How it showed

By reading. A node rejected the second of two such scripts only if the first was in its own cache. At another node, or after a restart, it would get the first one's saved answer.
It was not staged with two valid scripts, which takes a new collision.

## Cause

A block's fingerprint holds a script's SHA-1 and not its text, because a resend with `EVALSHA` must get the saved answer even at a node that lacks the text.

## Fix

A script is checked before it enters a node's cache, with the collision detection that Git uses (the crate `sha1-checked`). It finds either half of a pair that was made by any known attack, and such a script gets an error.
A collision by brute force, at 2^80 hashes, would not be noticed.

## Test

`crates/commands/tests/session/resends.rs`: `scripts_that_were_made_to_share_a_sha1_are_never_taken_for_each_other`, with the pair of the SHAttered attack.

## Cost

A script that is not in the cache is hashed twice. One new dependency, which brings six more crates.

## Attempts that failed

None.

## Review

The test fails without the detection. It was not attacked further, which would take a new collision.
