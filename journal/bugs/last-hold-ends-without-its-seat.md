# The feed does not name the last fields of a hash

Status: fixed.

## How it showed

A model testing the manual's recipe for holds read the feed to learn which seats had become free. On a quiet train it got only `del`, without a seat.

## Cause

A hash whose fields have all ended is deleted in one step, without a look at its pages. The feed showed just that.

## Fix

While a shard records changes, it reads the names from the hash's tree of deadlines, and records an `hdel` before the `del`. The operation itself is unchanged, so this needs no level.

Removing the last fields piece by piece, like the others, was not built. It needs a new operation, and every read of a large hash would wait for all the pieces.

## Cost

The applier reads the hash once, and only while somebody reads the feed or a backup follows. One change names at most 32 MiB of fields, which is over half a million, since its reader must hold it in memory.

## Test

`the_last_fields_of_a_hash_are_named`, in `crates/data/src/change/tests.rs`.
