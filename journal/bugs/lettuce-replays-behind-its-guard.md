# Lettuce ran the rest of a block as single commands, even under ONCE

Status: fixed for blocks that begin with a guard. The manual had warned of it, and a model reviewing 0.4.0's limits asked for a cure.

## How it showed

Lettuce 7.2 with its defaults sent `MULTI`, `ONCE`, `INCR a`, `INCR b` and `EXEC`, and its connection was closed between two of them. It went on with the rest on a new one, got an error for `EXEC`, and sent the block again. After a cut behind `ONCE` both counters were 2, and after one behind `INCR a` they were 1 and 2.

## Cause

Lettuce sends again only what has had no reply. `ONCE` had had its `QUEUED`, so the new connection never saw [a guard without `MULTI`](rest-of-a-block-runs-without-its-guards.md).

## Fix

A connection that has called itself Lettuce gets no reply from a block's first guard until the block ends (`session/withheld.rs`). Lettuce shows its caller no reply before `EXEC` anyway. So a replay begins with the guard, and none of it runs. With the same cuts both counters were always 1.

| Way that was not built | Objection |
| --- | --- |
| Refuse buffered commands that precede an `EXEC` without `MULTI`. | It misses the case above, where each command arrives by itself. It also differs from Redis for every client. |
| Withhold the replies from all clients. | `redis-cli` and others wait for each `QUEUED`. |

## What is left

A block without a guard looks like single commands, as it does to Redis. And the replies go out in one write, which a lost connection can cut if it spans several packets. A block with over 64 KiB of them gets them early.

## Cost

One test for each reply that needs no shard. A client that takes Lettuce's name and waits for `QUEUED` would hang.

## Test

`crates/commands/tests/transcripts/lost_multi`.
