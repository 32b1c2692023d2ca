# A page of `SCAN` could hold more keys than one `MGET` may name

Status: fixed. Found by a model that used the cluster as an application would.

## How it showed

The manual promised at most 8,000 keys a call. With `COUNT 2000`, a call that passed from one shard to the next returned over 10,000, so the usual loop of `SCAN` and `DEL` failed midway.

## Cause

Each shard was asked for the call's whole allowance.

## Fix

The next shard gets only what is left. A store reads at least 1,024 rows, so a page that has that many already ends once fewer are left. A shorter one goes on, so that one call still lists a small database.

## Test

`a_page_of_a_scan_that_passes_from_shard_to_shard_is_no_larger` in the cluster tests.
