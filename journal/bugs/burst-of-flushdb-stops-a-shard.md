# Burst of `FLUSHDB` stops a shard

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

Some hundred `FLUSHDB`s of an empty database stop every replica's store for many seconds. The shard then refuses writes to other databases.

Promise: a shard serves while a majority of its replicas are up and can use their disks (docs/promises.md, 5). `FLUSHDB` in databases 1 to 15 only "briefly holds up" its shard (journal/corner-cases.md), and "only drops files" (docs/design.md, Other mechanisms).

What happens: there is no fault. Database 0 has taken 340,000 small keys since the last checkpoint, as it does in some seconds of ordinary load. Then 500 connections each send one `FLUSHDB` to database 1, which is empty, and all get `OK` within a second. For the next 6 to 20 s every replica applies only those. `SCAN` on database 0 is refused throughout, and so are its writes, once some tens of megabytes of them wait. A failover in that time would wait too.

Cause: for each flush, `Rows::remove_all` (storage/src/store/rows.rs) copies all rows that the memtable has of other databases into a new one, and hashes each again. That takes about 0.1 µs a row, even if the flushed database has no row there. The checkpoint that would empty the memtable is asked for after the first flush, but queues behind all the deliveries that the applier has been given (`Applier::run_job` in disk/src/applier.rs).

Suggested fix, untried: leave the memtable alone if it has no row of the flushed databases. Otherwise hide their rows by the sequence number of the flush, in place of copying the others.

With CONTROL=1 the connections send `DEL` instead.

## Test

`testing/known-bugs/burst-of-flushdb-stops-a-shard.py` shows it. That depends on the machine's speed, so CI does not run it.
