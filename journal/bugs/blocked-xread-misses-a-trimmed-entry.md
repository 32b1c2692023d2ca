# A blocked `XREAD` misses an entry that is trimmed at once

Status: open for several streams, for `XREADGROUP`, and through a fault or a move. Otherwise fixed at level 3.

## How it showed

A model testing clients sent `XADD` and `XTRIM` in one pipeline. Redis gives a blocked reader the entry between the two. In Skein the reader goes on waiting.

## Cause

A waiter gets a hint, and then reads in a transaction of its own. That is strictly serializable: the read takes effect after the trim.

## What is fixed

An `XTRIM`, `XDEL`, `DEL` or plain `SET` no longer shares the transaction of an earlier `XADD`, unless [its pipeline is behind](node-commands-split-a-pipeline.md). The reader then races with the trim.
On real processes it got the entry in all 60 tries with the writer at the leader, in 28 of 60 with the writer at a follower, and in 19 of 60 across two shards on an overloaded machine.
That costs such a pipeline a round. `a_blocked_reader_can_read_between_a_pipelines_addition_and_its_trim` tests it.

Before a leader runs a part that may remove entries from an awaited stream, it now reads the stream for its waiters, and keeps the result. A woken `XREAD` says for how long it has been running, and gets a result from within that time.
So it takes effect just before the removal. The leader confirms its leadership afterwards, as for any read, and no writer waits.

On real processes the reader then got all of 54 entries, against 18 before. That costs a removal one read for each id at which readers wait, and the leader up to 32 MiB.

## What is left

- The result is only in the leader's memory, and is not made for a node that has fallen silent. To survive those faults, every waiter would have to be in the log.
- A result of one stream cannot say that the reader's other streams had nothing at that instant.
- `XREADGROUP` writes, and so cannot take effect in the past.
- In a pipeline that is behind, or with `XADD … MAXLEN`, an entry can come and go in one transaction. Nor are streams read before a flush.

Entries in the hint would lack proof that their leader still leads. Making the trim wait for the reader would let any paused node hold up a healthy shard.

## Tests

`testing/sim/tests/sim/missed_entries.rs`, with the mutants of `missed_entries.toml`. There `a_blocked_reader_gets_a_removed_entry_from_a_new_leader` is expected to fail.
