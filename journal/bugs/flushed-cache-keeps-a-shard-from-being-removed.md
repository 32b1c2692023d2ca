# Flushed cache keeps a shard from being removed

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

If a numbered database is flushed every second or two, `skein remove-shard` and `skein move` get nowhere with the slots of database 0 before it.

Promise: `rebalance` and `remove-shard` "run while clients work", and `remove-shard` "moves the shard's slots away" (docs/operations.md, Growing and shrinking). `FLUSHDB` in databases 1 to 15 only "briefly holds up" its shard (journal/corner-cases.md). The journal says that a flush cancels a move "of its database" (journal/databases.md), and the manual does not mention it.

What happens: shard 0 has some data of database 0, and a cache of one key in database 2, which a client clears once a second. Each piece of the move is cancelled before it ends, although its copying is far from the cache's slot. The command goes on copying the same rows, or fails, and the shard keeps its slots however often the command is repeated. The rate is set low only so that 30 MB stand for a shard of a usual size.

Cause: a move begins on its whole remaining span, and shortens that only in the mover's memory (`Attempt::copy` in protocol/src/mover/attempt.rs). `Ownership::is_move_flushed` (data/src/moves/ownership.rs) ends it if a flushed database's slot lies anywhere in that span. A piece copies for about three seconds before it flips, and the next attempt is no shorter.

Suggested fix, untried: end a span before each numbered database's slot, and move that slot alone. Or send the flush to the target as a change.

With CONTROL=1 the client deletes its key with `DEL`.

## Test

`testing/known-bugs/flushed-cache-keeps-a-shard-from-being-removed.py` is expected to fail.
