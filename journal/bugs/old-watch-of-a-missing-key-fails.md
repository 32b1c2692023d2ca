# A watch of a missing key fails after five minutes

Status: fixed. The manual listed it, and a model reproduced it.

## How it showed

`EXEC` gets `EXECABORT` although nobody has touched the key. Nothing is applied.

## Cause

A missing key has no version, so a shard keeps a record of each deletion. It does not know who watches, and drops those records after five minutes.

## Fix

Once a minute the client's node [runs the guards of the missing keys](../../crates/commands/src/session/watches.rs) as a read of their own. If they hold, the five minutes count from when that was sent. If they fail, `EXEC` answers null however late it comes.
That read has the [time limit](long-watch-passes-after-a-restore.md) of a guarded block, and runs beside the client's commands. Shards know nothing of it, so it needs no level.

A watch still fails if the node cannot read its keys for four minutes on end. The deletion that it might have missed is forgotten by then.

A new token's `EXPIRED`, when its `SENT` is an hour behind both the leader's wall clock and the shard's time, has no fix. It looks exactly like the resend of a forgotten token.

## Test

`crates/commands/tests/session/long_watches.rs`, and `an_idle_connections_watch_on_a_missing_key_is_renewed` in `crates/frontend/src/clients/tests.rs`.
The former `a_missing_key_can_be_watched_for_an_hour` let the hour pass in one step, as if the node had been paused. Now the node runs meanwhile.

## Cost

One read a minute for each connection that has watched a missing key for that long.
