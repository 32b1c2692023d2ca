# A watch of a missing key fails after five minutes

Status: open. The manual lists it, and a model reproduced it.

## How it showed

`EXEC` gets `EXECABORT` although nobody has touched the key. Nothing is applied.

## Cause

A missing key has no version, so a shard keeps a record of each deletion. It does not know who watches, and drops those records after five minutes.

## Fix

None. Shards would have to learn of every watch and of its end, or keep deletions for ever.

A new token's `EXPIRED`, when its `SENT` is an hour behind both the leader's wall clock and the shard's time, has no fix. It looks exactly like the resend of a forgotten token.

## Test

`a_missing_key_can_be_watched_for_an_hour` in `crates/commands/tests/session/resends.rs` is expected to fail.
