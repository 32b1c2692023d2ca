# Parsing requests: a crate, or our own

Status: current.

## The problem

The busiest leader has one thread and about 20 µs for everything that a booking needs. A booking is fourteen
commands (an `MGET`, a block of eleven, and an `ASYNC` before each), and the door's share is meant to be 2 to
3 µs. The parser also faces whatever anyone sends, on the thread that every other client depends on.

## What was tried

Both parsers were put behind the same session, so the figures cover parsing, planning and replying. They are
from `cargo bench -p skein-commands`, with mimalloc as in a node. The machine was shared and busy (load 10 to
25 on 32 cores), so each build ran three times in turn; these are the three medians, best first.

| Parser | A booking, µs | A pipelined `SET`, ns | A 2 MB `MSET` in 1,460-byte packets, ms |
| --- | --- | --- | --- |
| `redis-protocol` 6, `decode_range`, which copies nothing (18d5a69) | 3.63, 4.52, 6.16 | 393, 564, 645 | 374, 511, 585 |
| Ours, as first written | 2.36, 2.40, 2.78 | 319, 320, 346 | 1.32, 1.33, 1.40 |
| Ours, with a short cut for lengths of one or two digits, and commands found by initial instead of by hash | 2.08, 2.12, 3.39 | 296, 299, 428 | 1.29, 1.32, 1.58 |

The crate's row has the faster lookup of commands too, so it is to be compared with the last.

## Why ours stays

Its speed alone would be a weak reason: 1.5 µs of 20. The other reasons are stronger.

- **The crate starts again with every packet.** It has no state, so a large request that arrives slowly costs
  time in the square of its size: 0.4 s of the leader's thread for one `MSET`, against 1.3 ms.
- **It recurses.** 400 KB of `*1\r\n` overflowed the main thread's stack and aborted the process. A request is
  a flat array, and a parser for requests alone need not nest.
- **It cannot say "too large" until it has everything.** Ours tells from the header, answers at once, and
  throws the rest away as it comes, so the connection survives and nothing is kept.
- Inline commands would have been ours to write anyway.

Each could be fenced off by scanning the input before the crate sees it, but that scan is the parser. The crate
was removed in 3dac4df. The Rust client does use it: there the peer is trusted, and replies do nest.

## Wrong guesses

The first measurement was 4.4 µs, and I set about tuning on the strength of it. Most of the gap to 2.1 µs turned
out to be the system allocator and a noisy neighbour: the same binary ranges from 2.1 to 3.4 µs on this
machine. Only running the builds in turn showed that the tuning is worth 0.3 µs.
