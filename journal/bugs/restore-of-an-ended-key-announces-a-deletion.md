# `RESTORE` with a passed deadline announced a deletion

Status: fixed from level 5 on. A model testing keyspace events found it. 0.4.0 has it too, and Valkey does not.

## How it showed

`RESTORE key 1 payload ABSTTL` of a missing key sent subscribers a `del`, and failed the key's watches.

## Cause

It was a write and then an expiry, which deleted what was written. Only the shard knows whether the time has passed.

## Fix

It first sets the key to an empty string with that deadline, which [leaves a missing key untouched](set-with-a-passed-deadline-failed-a-watch.md) if the time has passed. It writes the value only if the key then exists.

## Test

`levels::passed_deadlines::nor_does_a_restore_with_such_a_deadline` in `skein-commands`.

## Cost

Such a `RESTORE` now depends on the shard's time, and so takes the message delays of a write to a key with a TTL.
