# A cluster port with two shares showed keys between them

Status: fixed.

## How it showed

The check of the promises removed the last of three shards, and moved slots 5300 to 5800 away and back. The cluster ports then counted 3,063 of 3,000 keys.

## Cause

Only the delegate knew which slots a walk skips. A leg ended with its owner's range, which now reached past the end of the first share.

## Fix

Each leg ends with the share in which it begins.

## Test

`an_heir_shows_each_key_of_its_shares_once_or_refuses` in `crates/cli/tests/cluster/growing.rs`.
