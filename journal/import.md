# `skein import`

Status: current.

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

## Measurements

Three shards of three replicas on one machine of 32 cores, whose load average was 50 to 70 from other work. So the wall times are noisy, and the CPU times, summed over the nine nodes, say more.

| Data | Loader | Wall | Nodes' CPU | Loader's CPU and memory |
| --- | --- | --- | --- | --- |
| A million short strings; the dev profile; three runs | `skein import` | 7.3–8.4 s | 16–17 s | 3.5 s, 40 MB |
| | `redis-cli --pipe` | 4.7–6.0 s | 10–11 s | 0.4 s, 7 MB |
| A list, a set, a hash and a sorted set of a million each; release nodes; one run | `skein import` | 85 s | 288 s | 4.2 s, about 20 MB |
| | `redis-cli --pipe`, 1,000 to a command | 270 s, with 273 of 4,000 commands refused | 480 s | 0.2 s |

For small keys the import is slower than the pipe, because it looks each key up twice: before anything is written, and in the transaction. `--replace` does neither.
A second run, which compares everything, took 12 s for the strings and 29 s for the collections. Reading the strings from a Skein twice and writing them took 39 s.

The list took under 5 s. The other three went at 10,000 to 17,000 elements a second each, which is the leader's rate when every element rewrites a page of its own.
Sorting a collection by the shard's hash function would let about twenty share a page. I did not try it, for it would tie the importer to the stored layout.

Without a rate limit, three imports of 200,000 keys and 3.3 million values met 30 kills, pauses and cuts of leaders, in the last one also of the source's. Every list came out exact.

## What failed on the way

- I first charged `DUMP` for its payload as well as for its read, and a list of 7 MiB could not be dumped.
- Of 42 variants of a JSON file, as editors and other tools save it, none was misread. But a deadline written as `4102444800000.0`, or in quotes, was rejected. Both are now taken.
