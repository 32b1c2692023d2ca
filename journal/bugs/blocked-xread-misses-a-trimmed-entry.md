# A blocked `XREAD` misses an entry that is trimmed at once

Status: open for a reader that is slower than the writer, and listed among the differences from Redis.

## How it showed

A model testing clients sent `XADD` and `XTRIM` in one pipeline. Redis gives a blocked reader the entry between the two. In Skein the reader goes on waiting.

## Cause

A waiter gets a hint, and then reads in a transaction of its own. That is strictly serializable: the read takes effect after the trim.

## What is fixed

An `XTRIM` or `XDEL` no longer shares the transaction of an earlier `XADD`, unless [its pipeline is behind](node-commands-split-a-pipeline.md). The reader then races with the trim.
On real processes it got the entry in all 60 tries with the writer at the leader, in 28 of 60 with the writer at a follower, and in 19 of 60 across two shards on an overloaded machine.
That costs such a pipeline a round. `a_blocked_reader_can_read_between_a_pipelines_addition_and_its_trim` tests it.

## Options for the rest

Only weighed, and not built. The hint could carry the entries, but hints come from one leader without proof that it still leads, and are lost in a failover. Nor could it say that a reader's other streams had nothing then.
Making the trim wait for the reader would let any paused node hold up a healthy shard. Serving waiters inside the writer's transaction would put them all in the log, and make each writer pay for its readers.

## Test

`a_blocked_reader_gets_an_entry_that_is_trimmed_at_once`, in `crates/commands/tests/session/pipelines.rs`, is expected to fail.
