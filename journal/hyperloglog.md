# HyperLogLogs

Status: current.

## The problem

Applications such as Mastodon count visitors with `PFADD`. Their keys are strings in Redis's format, which imports already copy, so Skein must read and write that format and give the same counts.

## Options

| Option | Adds a second to one key, by 50 clients | Why, or why not |
| --- | --- | --- |
| A procedure that reads the string and writes it anew | 570 | Built first, since it needs no new format. Each call fetches 12 KB, and calls make each other stale. One client alone reached 850. |
| **An operation that raises registers** | 9,000 | Chosen. The frontend hashes, so an element takes about three bytes of log. It needs level 4. |

Valkey 9.1 took 40,600. These are single runs on four busy cores, with one shard of three replicas against one Valkey. The procedure was in an optimised build, and the operation in one with debug assertions.
Spread over 10,000 keys the three took 4,800, 26,600 and 40,200. `PFCOUNT` of one key took 3,300, 10,100 and 46,600.

`PFCOUNT` of several keys and `PFMERGE` are procedures, so their keys can be on any shards. `PFMERGE` does not read its destination.

## Differences from Redis

- `PFCOUNT` only reads. It neither stores its result in the string nor trusts one that is there.
- The bytes of a sparse string can differ, as Redis does not always join its runs.
- A `PFMERGE` that raises no register does not count as a write for `WATCH`.
- The feed shows each change as a `set` of the whole string.

## Checks

3,000 random commands get Valkey's replies, counts included. Sparse and dense strings go from Valkey to Skein and back with the same counts. No simulated workload has these commands.
