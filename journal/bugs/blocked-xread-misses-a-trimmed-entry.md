# A blocked `XREAD` misses an entry that is trimmed at once

Status: open, and partly fixed. 0.4.0 had [removed](../promises-instead-of-cures.md) the wait for groups and for readers of several streams. A model testing clients then saw a blocked `XREADGROUP` miss the first of two pipelined `XADD … MAXLEN 1`, so the wait is back.
It now also takes at most a quarter of the time that its write has left.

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

A flush now reads the streams too, and so does a shard that decides a script last. A model testing clients found the second gap: its reader missed 19 of 20 entries.
In a pipeline, a `FLUSHALL`, a `SET` with options, an `EXPIRE` of 0, and an `XADD` whose trim would remove an entry of its own transaction now also begin a new one.

A model testing that found a reader missing 12 of 12 entries before a pipelined `EXPIREAT` in the past. Only a lifetime of 0 counted as a removal. Now any deadline less than a second ahead does, and so do `SET … XX` and
the storing of a collection, as by `RESTORE … REPLACE`. `GETEX` cannot change a stream. Such a command costs its pipeline a round after an `XADD` to its key, and the common `EXPIRE s 3600` does not.

## Readers that cannot be answered from the past

`XREADGROUP` writes. And a result of one stream cannot say that the reader's other streams had nothing at that instant. So these must really go first.
A part that could remove a stream's newest entry now waits at the leader while a reader of that stream is awake, or about to be woken. It has no timestamp yet, so it holds no lock there.
A `RENAME`, a `COPY … REPLACE` or a script can come with the steps of a wrong guess, and get its removal only when the leader runs it again. So the leader looks at the new steps too.

That costs the removal its readers' attempts, or up to two stall timeouts, which are 24 ms on a calm shard. A part of several shards waits for one. A leader lets parts wait for a tenth of its time at most, after a first half second.
In the simulator, 1,500 of `XADD … MAXLEN 1` beside five readers took 13.9 s in place of 12.0 s.
On real processes and an overloaded machine, three kinds of reader got 106 of 108 entries before a pipelined `XTRIM`, `MAXLEN` or `FLUSHALL`, against 12 before.

| Option | Why not |
| --- | --- |
| Entries in the hint | They would lack proof that their leader still leads. |
| Abandon the removal in its turn | A busy stream always has a woken reader, so its `DEL` could be refused. Not built. |
| Wait for as long as it takes | A paused node holds up a healthy shard. This is the mutant `RemovalAwaitsPausedReader`. |

## What is left

- **A slow reader in a group, or of several streams.** A paused node is as silent as a dead one, so the removal must go ahead without it. If the leader took the entry in its name, a consumer that has gone would get it.
- **A failover or a move.** A result is only in the leader's memory. To survive those, every waiter would have to be in the log.
- **Pipelined scripts, and a pipeline that is behind.** Their units share a transaction, in which the entry comes and goes. An attempt ended the transaction there too, and after any script with an `XADD`.
  The readers got their entries. But of a pipeline of 4,000 such commands only 1,947 ran before the rest were refused for their age, and of 4,000 scripts 999. All run now.
- **A removal that does not wait, for a reader in a group or of several streams.** That is one which leaves the newest entry. The leader knows only that id, and not which entries a group is owed.
  If every trim waited, so would each `XADD … MAXLEN ~ 1000` of a busy queue.
- **A lifetime that ends by itself before the reader has read.** No command removes the entry then, so nothing is kept and nothing waits.

## Tests

`testing/sim/tests/sim/missed_entries.rs`, with the mutants of `missed_entries.toml`. Most cases that are left have a test that is expected to fail, and in each the reader must get the next entry.
