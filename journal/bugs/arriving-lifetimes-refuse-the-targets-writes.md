# During a slow move, the target refused every write that gave a lifetime

Status: fixed. Found by a model testing resizing.

## How it showed

A slot of 40 MB, with thousands of short lifetimes a second, moved at 1 MB a second. After 25 s every `SET ... EX` on the target's own keys got `REFUSED`, until the move ended.

## Cause

Arriving keys enter the target's expiry index, but cannot be expired before the flip. Active expiry counted them as a backlog all the same. So each new lifetime added to a debt which nothing paid.

## Fix

Only keys that the shard serves count as a backlog. A pass still goes on behind the others, so the target's own keys are expired.

## Test

`testing/sim/tests/sim/resizing.rs`: `due_keys_on_their_way_in_hold_up_neither_writers_nor_expiry`, with the mutant `ArrivingKeysCountAsBacklog`.

## Cost

None.
