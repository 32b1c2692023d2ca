# `skein import`

## The problem

Existing data had no way in. `redis-cli --pipe` was refused midway on a starved machine without saying where, and sending it again doubles lists.
An import must name what it cannot take before it writes, survive failovers, and be safe to run again.

## Checking before writing

An RDB file has its checksum at the end, so the whole source must be read first.

| Option | Verdict |
| --- | --- |
| Read the source twice | Not built. A pipe and a server cannot be read twice, and a file may change in between. |
| Write under temporary names, and rename | Not built. `RENAME` copies, and fails over 8 MiB. |
| **Copy every source to temporary files** | **Chosen.** What is written is what was checked, and several large collections can be written side by side. It costs disk of about the data's uncompressed size. |

Repeated keys and members are found by partitioning their hashes into files, so memory does not grow with their number. The crate `extsort` would
do that too, but its files have names, and stay behind after Ctrl-C.

## Keys that exist, and running it again

| Option | Verdict |
| --- | --- |
| Overwrite, or skip, by default | No. Either loses one side's value silently. Both are options. |
| A checkpoint file | Not built. It is wrong after a `FLUSHALL`, missing on another machine, and unknown for the requests in flight at a kill. |
| Tokens derived from the source | Not built. They last an hour, and after a `FLUSHALL` the second import would report success and write nothing. |
| **Compare each existing key with the source** | **Chosen.** An equal key is done, and any other is named. It needs no state, and a second run verifies the first. |

A comparison cannot tell half an imported list from an application's shorter list. So a collection that takes several transactions has a marker key
while it is unfinished. Each piece requires the marker's last value and changes it, which also fences off a second import and the late requests of a killed one.
The deadline goes on the first piece and on the marker, and later pieces require the key, so an abandoned part expires and is never made anew.

Pieces of unordered collections are written in bit-reversed order. A Skein source gives members in the order of their hashes, which are seeded by the key's name and so are the same in
the target. The first *n* of *N* members would share *n*/*N* of the pages. By that estimate a page passes its limit of 1 MiB at two million fields of 500 bytes. I did not run the other order.

## A running server

| Option | Verdict |
| --- | --- |
| **`SYNC`, as `redis-cli --rdb` does** | **Chosen where the server allows it.** It is one moment, and reuses the file reader. It makes the server fork. |
| `SCAN` and `DUMP` | Not built. An older Skein has no `DUMP`, and a huge value blocks Redis and needs memory. |
| **`SCAN` and paged reads** | **Chosen for Skein, and for hosted servers that forbid `SYNC`.** |

A scan under writes is wrong silently: a transfer between two wallets is seen half, and a pop shifts a list's pages. So the source is read twice, and the
digests of all keys must agree. That doubles the reading, and misses only a change that is undone between the two. `--allow-changes` turns it off, for caches.

The masters of a Redis Cluster are read in turn, each at its own moment, for the cluster has no common one. All must agree on their slots before and after, with none moving.
A Skein node's port for cluster-mode clients shows one shard's keys and cannot be told from the ordinary one through a tunnel. So a scan that
finds only that node's slots is an error unless the port's number is the ordinary one.
