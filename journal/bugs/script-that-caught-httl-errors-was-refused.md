# A script that caught the errors of `HTTL` was always refused

Status: fixed. Found by a model testing scripts.

## How it showed

A script asked `HTTL` of every key that `KEYS` listed, and passed over the other types with `pcall`. With two such keys on different shards, an idle cluster refused it.

## Cause

For a TTL in seconds the recorder ran and kept a `PTTL`, and then edited the step back. After an error it returned before that edit. So the run had exact TTLs on several shards, which cannot be certified.

## Fix

The recorder keeps the step that it was given, and only runs the exact one. Nothing is edited back.

## Test

`recording::a_ttl_that_fails_is_kept_in_seconds` in `skein-data`.

## Cost

None.
