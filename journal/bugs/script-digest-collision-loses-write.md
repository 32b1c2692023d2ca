# A chosen value collides in the hash that certifies a script's read, and an acknowledged write is lost

Status: fixed.

## How it showed

A `SET` replaced a value by its twin while a script ran. The script committed what it had made of the old value.

## Cause

A result of over 32 bytes was certified by its unkeyed XXH3 hash, for which anybody can write down collisions.

## Fix

Strings and arrays are certified by all 32 bytes of their SHA-256.

## Test

`crates/data/tests/parts/expectations.rs`: `a_value_that_collides_in_a_fast_hash_makes_a_run_stale`.

## Cost

The wire and disk formats change, and each such expectation is 16 bytes longer. SHA-256 is slower than XXH3, on the node that runs the script and on
each replica.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
