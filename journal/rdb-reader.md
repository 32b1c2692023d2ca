# Reading RDB, and `RESTORE`

Status: current.

## The problem

`skein import` must read the files of current Redis and Valkey, and `RESTORE` the same values from any client. A node aborts on a panic, so
the reader must survive any bytes. A collection may be larger than memory. And what Skein cannot hold must be named, not dropped.

## Options for the reader

| Option | What I found | Verdict |
| --- | --- | --- |
| The crate `rdb` 0.4.0 | From its source and README: it takes versions 1 to 13, where Redis 8.8 writes 14, Redis 8.12 writes 17, and Valkey 9 writes 80 under another header. It does not verify the checksum. It builds each collection in memory. It leaves out streams, modules' values and the lifetimes of fields without telling. | No |
| The crate `librdb` 0.2.0 | Bindings to Redis's C parser. I read its README, which does not mention Valkey, and did not run it. It would put C between a client's bytes and the node. | No |
| **Our own, `skein-rdb`** | About 1,200 lines without `unsafe`. | **Chosen** |

The checksum, LZF and Roaring bitmaps come from the crates `crc`, `lzf` and `roaring`. `lzf` is marked deprecated. Its decoder is 70 lines that check every
bound, and I read them. The other candidate, `lzf-rust`, has a licence that `deny.toml` does not list.

The [fixtures](../crates/rdb/tests/fixtures) are from seven real servers, from Redis 2.4 to 8.12 and Valkey 9.1. Reading the servers' sources turned up what no description of the format had:

- Type 22 is a different encoding in Redis and in Valkey, and so is the record 243. A payload has no header, so its version decides.
- Redis 8.8 to 8.10 and Valkey 9.1 write the size behind a listpack entry of exactly 16,383 bytes in two bytes, and other releases in three. The reader takes bytes until they add up to the size.
- A hash keeps its encoding with lifetimes after the last one has been removed. So the reader looks at the deadlines, and not at the type code.

No fixture has Valkey 9.2's path hashes, Valkey's record of a slot import, or a module's data outside keys. Those are read as the sources write them.

## Options for `RESTORE`

| Option | Verdict |
| --- | --- |
| A new operation that carries the payload | No. Every replica would decode it, so the reader would become a stored format. |
| Decode while planning, as `SET` does | No. 30 KB of LZF can stand for a million elements, and planning runs on the thread that serves other connections. `BUSYKEY` would also need a new stored error. |
| **A procedure, like `COPY`** | **Chosen.** It logs only existing operations. The decoder pays into the run's cost before each piece of work, so a large payload moves to a background thread, and a script that loops over bad ones is stopped. |

Storing a collection assumes that its names are distinct, so the decoder checks that, even where Redis by default does not.

An argument could have 1 MiB. Then the payload of a string of 1 MiB, or of a hash of 2 MiB, could be dumped and not restored. So that one argument may have 8 MiB.

`DUMP` writes version 9 with the plain encodings. A server takes its own version and older ones, so that reaches every Redis since 5 and every Valkey.
A stream gets version 10, the first with all its counters. Its [consumer groups](consumer-groups.md) came later.
A stream has no plain encoding, so its listpacks meet the disagreement above, and no bytes suit both sides. Skein writes the older form.
Redis 8.8 and Valkey 9.1 therefore answer `Bad data format` to a stream that has a word of exactly 16,378 bytes. Redis 7.0 and 8.12 take it.
It does not compress: that would cost a node's time to save a client's bandwidth.
