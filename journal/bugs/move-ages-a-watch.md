# A `WATCH` of a missing key failed as too old after a move

Status: fixed.

## How it showed

In a review of moves, after the source had been down for six minutes. By reading, a move from any shard that is five minutes younger than its target did the same.

## Cause

A shard told a watch's age from the number of the period in which it was taken. Each shard counts its own periods.

## Fix

The node [already times such a watch](long-watch-passes-after-a-restore.md), and gives its block a limit that ends before any shard forgets a deletion. So its guard no longer names a period. Guards in old logs keep their meaning.

## Test

`a_young_watch_on_a_missing_key_does_not_depend_on_its_shards_period` in `crates/commands/tests/session/resends.rs`.

## Cost

The node's limit is now the only check of that age. It already was after an unsafe recovery, or a move to a younger shard.

## Attempts that failed

None.
