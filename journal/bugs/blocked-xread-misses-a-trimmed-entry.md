# A blocked `XREAD` misses an entry that is trimmed at once

Status: open, and listed among the differences from Redis.

## How it showed

A model testing clients sent `XADD` and `XTRIM` in one pipeline. Redis gives a blocked reader the entry between the two. In Skein the reader goes on waiting.

## Cause

A waiter gets a hint, and then reads in a transaction of its own. That is strictly serializable: the read takes effect after the trim.

## Options

Only weighed, and not built. The hint could carry the entries, but hints come from one leader without proof that it still leads, and are lost in a failover. And a pipeline's commands share one transaction, so no state
ever holds that entry. Serving waiters inside the writer's transaction would put them all in the log, and make each writer pay for its readers.

## Test

`a_blocked_reader_gets_an_entry_that_is_trimmed_at_once`, in `crates/commands/tests/session/pipelines.rs`, is expected to fail.
