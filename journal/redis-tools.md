# Figures for Redis's tools

Status: current.

## The problem

redis_exporter reported 0 keys on a database of 200,000, and nothing showed who was connected or slow.

## Counting keys

| Option | Verdict |
| --- | --- |
| A counter | Not built. Every blind `SET` would have to look its key up |
| Rows in the tables | Not built. Overwritten and deleted keys count until they are merged away |
| `DBSIZE` for each `INFO` | Not built. It takes a second for each million keys, and fails while a shard is down |
| **One replica of each shard counts when asked** | Chosen. It stops after 300 ms and scales up by slots, and repeats its answer for 50 times as long as it took |

The exporter's first scrape then showed 199,899 keys, as `DBSIZE` did. The estimate for larger shards was not measured. It is poor if a few hash tags hold most keys.

Plain `INFO` also serves as a health check, so it waits only 100 ms for a count, and otherwise shows the last one or none. Skein's own programs ask for `INFO skein`, which starts none.

## Connections and slow requests

A shared list of connections would cost every request a write. So `CLIENT LIST` asks each frontend in turn. `fd`, `qbuf-free`, `argv-mem`, `obl` and `oll` have no meaning here, and are constants for the libraries that parse them.

`SLOWLOG` keeps no arguments, since all would have to be copied before anybody knows which request is slow.

## Valkey's tests

The suite of 7.2.4 ran against Skein and against Redis 7.0.15, with `CONFIG SET` and `FUNCTION FLUSH` turned into no-ops for both. Tests that need `DEBUG`, replicas or functions were left out, and so were the slow and the fuzzing ones, and the files for consumer groups, geo and HyperLogLog.
The table counts only tests that Redis passes.

| File | Passed | What fails |
| --- | --- | --- |
| `list` | 219 of 228, before `SORT` and `CLIENT UNBLOCK` | Those two, and the order of waiters. A second run hung at its 69th test, which [depends on that order](blocking.md#what-is-not-solved) |
| `zset`, `set`, `hash` | 438 of 442 | That order, and the text of one error |
| `string`, `incr`, `bitops`, `bitfield` | 151 of 161 | `LCS`, and values over 1 MiB |
| `stream` | 58 of 61 | Help texts, and the length after `~` |
| `keyspace`, `expire`, `scan`, `dump` | 119 of 123 | Consumer groups, `MIGRATE` and huge lifetimes |
| `sort` | 41 of 49, from 0 | Tens of thousands of lookups, and `GETKEYS` of `STORE` |
| `pubsub` | 15 of 16 | `CLIENT REPLY` |
| `scripting` | 83 of 92 | `SCRIPT KILL`, ACLs, and the sandbox's errors |
| `multi`, `protocol`, before `SORT` | 37 of 49 | `BUSY`, `SAVE` and limits |
| `introspection`, `other`, `info-command`, before pub/sub | 13 of 41 | `MONITOR`, `CLIENT REPLY`, other databases and Redis's internal figures |
