# RESP as the door

Status: current.

## The problem

A database that needs its own driver has as many users as it has drivers, and we can afford one. Yet the
promises need things that Redis does not have: conditions that survive a resend, a definite answer after a lost
reply, and thousands of transactions in flight on one connection.

## RESP, and not a protocol of our own

| Option | For | Against |
| --- | --- | --- |
| Our own binary protocol | Smallest and fastest; nothing inherited | No client, shell or load tool exists until we write it |
| gRPC | Generated clients; streams | An HTTP/2 stack on the leader's one thread; still no shell, and no application that runs unchanged |
| SQL on PostgreSQL's wire | The most tools | A parser and a planner; interactive transactions, where ours are sent whole |
| RESP | A client in every language, `redis-cli`, `redis-benchmark`; slots and `{tags}` are a ready-made way to place keys | Text; replies in order; clients that resend on their own |

Only RESP was built, so this table is reasoning and not measurement. What decided it is that Redis's transaction
already has our shape. `WATCH`, reads, then `MULTI` … `EXEC` is an optimistic run followed by one message that
holds all of its writes, which is just what a multicast needs.

The one thing that could have ruled RESP out was its cost, and that is measured: a booking's fourteen commands
take about 2.1 µs to parse, plan and answer ([resp-parser.md](resp-parser.md)). A binary format could save no
more than that.

Each node poses as a standalone server. A client that believes it talks to a cluster refuses by itself to send
a transaction over several slots, and those transactions are the point of Skein. The `CLUSTER` commands are
there for clients that want to save a hop.

To check the likeness, 117,535 random string, key and transaction commands, valid and invalid, went both to a
session over a map in memory and to Redis 7.0.15, half in RESP2 and half in RESP3. No reply differed by a byte.
(The blocks in that run had no command that fails as it runs, where we differ on purpose.) Of 31 model-picked
oddities four differed: three in the words of an error, and we accept a length with a leading zero.

## Conditions and tokens travel inside the transaction

Stock clients resend without asking. After a lost reply redis-py repeats a `MULTI` block; ioredis and Lettuce
repeat it on a new connection, without the `WATCH` that came before. Whatever is kept beside the connection is
gone by then, and the server cannot tell. So everything that makes a booking safe is a command *in* the block:
`REQUIRE` for its conditions, and `ONCE` for its identity. A blind resend is then the correct thing to do.

That a saved answer may be told by another node, on a connection without the watches and in another version of
RESP, fixes three details:

- What is saved is the outputs by position, not bytes of RESP. The resent commands supply the shapes again.
- Guards from `WATCH` take the positions *after* the commands' steps, so that losing them moves nothing.
- The fingerprint covers the queued commands and `EXEC`'s conditions, but not the watches or `SENT`. It is XXH3,
  whose results are specified, and a transcript pins one, since it must mean the same in every release.

`WATCH` itself leaves nothing at any shard. It reads versions, and `EXEC` carries them back as guards, so a
failover loses no watch and a vanished client leaves no litter.

## `ASYNC`

RESP answers in order, so one booking that waits for a stalled shard holds up every booking behind it on the
connection. A connection for each booking in flight would cure that, but at 150,000 a second and tens of
milliseconds each it means thousands of connections, and a packet each way for every single request.

`ASYNC id` frees the next command or block from the order, and tags its one reply. It is a prefix, and not a
new command that wraps others, so the commands after it are parsed, checked and fingerprinted by the same code,
and a block may be resent with or without it. Leaving out `OK` and `QUEUED` shrinks a booking's eleven replies
to one.

## What went wrong

- **A version could repeat.** Adds are counted and not named, so that they commute. But a counter that was made
  by one `ADD`, deleted, and made again by another `ADD` came back to the same version with another value, and
  a stale `WATCH` would have passed. A version now holds the sum of its adds as well.
- **`MSETNX` does not fit inside a block.** There its writes on one shard would depend on keys on another while
  the transaction commits either way, and shards exchange only yes or no. Alone it is a guarded transaction
  whose conflict reads as 0. Inside `MULTI` it was an error, until [guesses](all-keys.md) came.
