# An overloaded node keeps new connections waiting

Status: open. A model checking the promises found it.

## How it showed

While clients flooded a node and kept reconnecting, `INFO` on a new connection took up to 2.1 s.

## Cause

The node [parks new connections](reconnecting-clients-never-get-an-answer.md) for up to a second each, and meanwhile accepts no more.

## Fix

None. Accepting all of them, even only to refuse them, took its whole processor. [The tools](status-gives-up-on-an-overloaded-node.md) use the HTTP port instead.

That subscribers are disconnected when their shard restarts or cannot be reached has no fix. They may have missed a message, and the protocol has no other way to say so.

## Test

`a_new_connection_is_read_soon_during_an_overload` in `crates/server/src/frontend/newcomers.rs` is expected to fail.
