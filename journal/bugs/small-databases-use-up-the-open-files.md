# Small databases use up the open files

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

A few megabytes in the numbered databases use up a node's open files. All replicas then stop, and stop again after each start.

Promise: "No legal command stops a node that has enough memory" (docs/promises.md, 5). A limit on open files below 65,536 only "admits fewer clients" (docs/deploying.md, Sizing).

What happens: the nodes have 4,096 open files, which is Linux's own default for the hard limit. One client writes a small key, a field and a token into each of 15 databases, and deletes an older key. It also clears a cache in database 15 with `FLUSHDB`. After about a hundred such rounds, with a few megabytes of data and one connection, the nodes exit with "Too many open files". Without a limit, each has over 5,000 tables. Any other checkpoints would do as well, such as those that follow ten quiet seconds. `FLUSHDB` only makes them come sooner.

Cause: each checkpoint writes one table for each space of each database that it has a row of, however small (`Flusher::write_runs` in storage/src/store/flush.rs). The policy leaves up to five filters of 32 runs uncompacted in each such section, whatever their size (`policy::choose`). Every table keeps its file open (`Table::open_with`). So 16 databases can need 10,000 descriptors. `RESERVED_FILES` in server/src/net/open_files.rs allows 5,120, or half of a lower limit, and nothing holds the store to that.

Suggested fix, untried: compact runs early if they are tiny, or once the store has its share of the descriptors.

With CONTROL=1 all of the writes go to database 0.

## Test

`testing/known-bugs/small-databases-use-up-the-open-files.py` is expected to fail.
