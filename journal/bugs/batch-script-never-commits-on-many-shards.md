# A script that moves a batch of jobs to keys on many shards never commits

Status: fixed.

## How it showed

On an idle cluster of 24 shards, a script that took 500 jobs from a sorted set and set a key for each ran for over 10 s, and got "script reads too
much".

## Cause

The shards of an attempt share the 8 MiB of its answer. The cut snapshot replaced the key's earlier pages, the next run fetched those alone, and the
two alternated.

## Fix

Once an answer has been cut, or if a write needs them, the pages of a known key are fetched from its shard alone, which has all the room.

## Test

`crates/commands/tests/session/guesses.rs`: `pages_that_exceed_a_shards_share_of_an_answer_are_not_fetched_in_circles`.

## Cost

A round for each shard on which a script of several shards writes to a large collection.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
