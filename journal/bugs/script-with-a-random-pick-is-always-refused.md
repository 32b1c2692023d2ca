# A script that reads a key picked at random is always refused by the nodes of that key's shard

Status: fixed.

## How it showed

On an idle cluster it got "the keys that it reads keep changing" after a second.

## Cause

A run that has read the node's own store must be confirmed by a fetch. That counted as a lost conflict, so the next run took a new time and seed, and
picked another key.

## Fix

All runs of a request have [one seed](script-random-numbers-repeat.md). A round that brings new records and changes no known one is a fetch, so `TIME`
stands still too, and a script that picks its key by it ends.

## Test

`crates/commands/tests/session/guesses.rs`: `the_fetch_that_confirms_the_local_store_is_no_conflict`.

## Cost

None.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
