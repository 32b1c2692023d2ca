# Eight crafted names kept a chosen one out of a set

Status: fixed for collections that are made at level 5. Found by a model testing the manual's exceptions on real nodes.

## How it showed

After eight sign-ups with names of eight letters and digits, `SADD riders alice` was an error, on any cluster. The same names worked for a hash or a sorted set.

## Cause

A table's hash was XXH3, seeded only by the key's name. For short names that can be inverted. And a table refuses a ninth name with one 32-bit hash.

## Fix

Each new table has [a secret seed](../secret-seeds.md), and hashes with SipHash.

## Test

`seeds.rs` in `skein-commands` adds those names in every way that makes a collection. `seeds.rs` in `skein-data` checks that the feed and a replay agree with the vote.

## Cost

See the design. A collection from before keeps its hash until its key has been deleted, or renamed to a free name.
