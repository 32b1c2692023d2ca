# Frequent `FLUSHDB` stalls a failover

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

If one database is flushed often while the others take writes, the stores fall behind. `SCAN` is refused, and a failover takes seconds.

Promise: a shard serves while a majority of its replicas are up, and followers elect a leader at once (docs/promises.md, 5; docs/design.md, Leadership). `FLUSHDB` only "briefly holds up" its shard (journal/corner-cases.md), and is made for caches that "call it often" (journal/databases.md).

What happens: each of 15 databases takes under a hundred small blocks a second, and one client clears a cache of one key in database 15, 15 or more times a second. Writes stay fast, but every replica applies its log seconds late, and ever later. `SCAN` on database 0 is refused with "a shard is overloaded". When the leader is then killed, its successors hand over to each other for `StuckStore`, and the shard refuses everything for seconds. Without the flushes the same failover takes about 0.1 s.

Cause: `Applier::run_job` (disk/src/applier.rs) asks for a checkpoint after every job that has a flush, however little it frees. Each checkpoint writes and syncs a table for every space of every database that has a new row, here 75 (`Flusher::write_runs`), and saves a manifest of thousands. The applier blocks in `Writer::checkpoint` once two are waiting. A new leader serves only when it has applied all that it inherits. Those checkpoints also use up `retained_checkpoints`, which is 8. So a follower that is away for a second must copy the whole store.

Suggested fix, untried: ask for a checkpoint only if a flush frees much, or at most once in several seconds.

With CONTROL=1 the client deletes its key with `DEL`.

## Test

`testing/known-bugs/frequent-flushdb-stalls-a-failover.py` is expected to fail.
