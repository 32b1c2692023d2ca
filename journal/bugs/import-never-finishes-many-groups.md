# An import never finished a stream with 2,000 consumer groups

Status: fixed. Found by a model testing imports.

## How it showed

It wrote a part, and then failed on every run with "transaction is too expensive".

## Cause

Each `XGROUP CREATE` rewrites the names of all the stream's groups, but a piece allowed a flat 256 bytes for it.

## Fix

A group weighs by the list of names up to it, both in pieces and in batches of small keys. A stream whose names exceed the 1 MiB of that list is named as too large before anything is written.

## Test

`streams_with_many_groups_or_the_longest_list_of_them_are_imported` in the cluster tests.

## Cost

More and smaller transactions for such streams. A part that 0.2.0 has left needs `--replace`.

## Attempts that failed

None was built. Halving a piece that fails would leave half pieces, at which no later run can resume.
