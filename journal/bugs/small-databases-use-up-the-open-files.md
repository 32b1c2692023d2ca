# Small databases use up the open files

Status: fixed. A model testing 0.4.0 as users would found it.

A few megabytes in the numbered databases use up a node's open files. All replicas then stop, and stop again after each start.

Promise: "No legal command stops a node that has enough memory" (docs/promises.md, 5). A limit on open files below 65,536 only "admits fewer clients" (docs/deploying.md, Sizing).

What happens: the nodes have 4,096 open files, which is Linux's own default for the hard limit. One client writes a small key, a field and a token into each of 15 databases, and deletes an older key. It also clears a cache in database 15 with `FLUSHDB`. After about a hundred such rounds, with a few megabytes of data and one connection, the nodes exit with "Too many open files". Without a limit, each has over 5,000 tables. Any other checkpoints would do as well, such as those that follow ten quiet seconds. `FLUSHDB` only makes them come sooner.

Cause: each checkpoint writes one table for each space of each database that it has a row of, however small (`Flusher::write_runs` in storage/src/store/flush.rs). The policy leaves up to five filters of 32 runs uncompacted in each such section, whatever their size (`policy::choose`). Every table keeps its file open (`Table::open_with`). So 16 databases can need 10,000 descriptors. `RESERVED_FILES` in server/src/net/open_files.rs allows 5,120, or half of a lower limit, and nothing holds the store to that.

## Fix

- **All tables of a process share a quarter of its limit on open files** (`KeptFile`). A table beyond that opens its file for each read, until another table has gone. So no number of tables stops a node, and what 0.4.0 has left opens.
- **In a store with over 256 tables, a filter's runs are compacted once there are 8, if their mean size is under 128 KiB.** Tiers then keep the results few. That also clears an old folder.

Merging alone would not do: an old folder must be opened first, and 96 sections of larger runs would pass any limit.

A folder with 4,982 files from 0.4.0 opened under a limit of 4,096 with all its data, and merging brought that below 400 within 8 s.

At first tiny runs were merged in any store. That left the simulator's stores without full filters, which `every_key_is_found_after_a_start_with_a_saved_filter` noticed.

A cache that closes the table which was read longest ago was not built. Every lookup would have to note its time, and hold a count on the descriptor.

## Cost

A lookup in a table that keeps its file takes one more load. Any other takes three more system calls, one of which may wait for the disk. That begins at about 50 GB under a limit of 4,096, and at about 800 GB under 65,536.
Limits between 10,240 and about 22,000 admit fewer clients than before. None of this was timed.

## Test

`crates/storage/tests/open_files.rs` opens, reads, exports and installs a store with more tables than its process may have files, and counts the tables that stay.
