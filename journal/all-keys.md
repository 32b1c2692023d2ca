# Commands on all keys

Status: current. A flush now drops the tables of [one database or of all](databases.md).

Numbers are from one shard of three replicas with 1 ms of delay on every link, on a shared and overloaded machine.

## `FLUSHALL`

It must be atomic and strictly serializable across shards, so it is a transaction with a part on each. Two things were open.

**How it conflicts.** Every part could claim one common key for reading, which a flush writes. That is a queue on one key
for all bookings. Instead flushes stand in a line of their own that is nearly always empty, and it is the flush that looks
at everybody else.

**How it removes.** Deleting key by key has no bound, and an epoch in each record is work for each key. Instead a flush is
one write that hides everything older: in the leader's overlay until the store has it, and in the store's rows in memory
until the next checkpoint, which drops the tables. With 2 million keys it was answered in 5 ms, and the store had gone
from 117 MB to under 1 MB when I looked 4 s later. Tokens stay, or a resent `MULTI` with a flush in it would run twice.

## `SCAN` and `DBSIZE`

Tables are sorted by slot and then by a hash of the name. That place is the same on every replica, so it serves as the
cursor, which therefore survives failovers and needs no state. It is cut to 53 bits, for clients whose numbers are floats.

The rows in memory are in no order, and keeping one would tax every write. So each call copies and sifts them, on a
background thread, and makes up for that by returning a thousand keys or more: 60 ms a call just after 2 million were written.

An exact count that is always at hand would need every `SET` to look whether its key exists. An estimate would be a wrong
answer. So `DBSIZE` walks: 2.2 s for 2 million keys. It also walks over deletions that no merge has dropped yet, and took
3.3 s to count one key after 500,000 had expired.

## The outputs of many shards

Every destination logs the verdicts of all, outputs included. With 8 MiB allowed to each part, a read of 60 shards could
have put 480 MiB in each of 60 logs before it was rejected as too large.

An even share for each part is simple, but with 60 shards it is 136 KiB, so whether an `MGET` works would depend on where
its keys lie. So a part starts with an even share, and if that is too little it votes only the sizes of its outputs. If
all sizes together fit, the delegate tries again with shares to match; if not, the transaction fails at the same step as
it would on one shard. A decision now holds at most 8 MiB of outputs, and as much again if a token repeats a saved answer.

## `MSETNX` inside `MULTI`

With several keys it makes writes on one shard depend on a key on another while the transaction commits either way, and
shards exchange only verdicts. At first it was an error. Now the steps carry a guess, and a wrong one postpones the attempt,
as a due key does.

| The guess | Verdict |
| --- | --- |
| Read the keys first, and guard on what was found | Not built. It always costs a round more, and the reads would have to run the block's earlier commands too. |
| Only the answer, 1 or 0, checked against all shards' outputs | Not built. A shard whose step fails gives no outputs, and the failure may be the guess's fault: `MSETNX a x b x`, then `INCR a`. |
| **"None exists", or "this one does"** | Chosen. Each shard can check either alone, and say what it found instead. |

A block on one shard needs no guess, and one whose keys are all absent needs one attempt. Otherwise it usually takes two, and
without rivals never more than two for each `MSETNX`, because the first wrong guess is put right by then and stays so. Rivals
that create and delete the keys can make it wrong again and again; the request is then refused after 0.7 s, like any other
that is blocked. A property test compares guessing on three shards with knowing on one, and the comparison with Redis now has
such blocks.

## Later: `KEYS`, faster scans, and cluster-mode clients

**`SCAN` took 12.5 s for a million keys.** With 1 ms links a call is 6 ms of delays: to the node, to the leader, and to a majority. So 1,000 calls cannot take
under 6 s. Fetching the next page ahead would break the promise that a call shows all that was acknowledged before it. `COUNT` is a hint, so a call now
returns four times as many. The rest was the memtable, for each of whose rows every call computed three hashes. It now computes the slot first, which rules out nearly all.
[Pipelined blocks](pipelined-blocks.md#measurements) has the figures.

**A `{tag}` narrows a scan only if no wildcard comes before it.** `*{a}` also matches `{b}{a}`, which lives in the slot of `b`.

**`KEYS` pages in the session.** I first meant the delegate to walk to the end, as for `DBSIZE`. But then thousands of `ASYNC` requests could each gather 8 MiB that no budget
counts, for clients that have left. In the session it is the connection's memory. It is refused in scripts, where it would have to lock all keys to be true. That
costs us `reset()` in `limits`. Serving it from a scan would make a script such as "take the lock if no `lock:*` exists" wrong, without a word.

**Cluster-mode clients saw each key once for each shard**: 18,000 for 6,000 keys on three shards, in redis-py and in Lettuce.

| Option | Verdict |
| --- | --- |
| Take a connection that has sent `CLUSTER SLOTS` for a cluster client's | They ask on one connection, and scan on others. |
| Take all connections from that address for such | Wrong for any other program on that host. |
| One master returns everything, and the others nothing | Wrong for ordinary clients of the others. |
| A setting for each user | It needs a login, and a change to the application. |
| **The slot map names a second port** | Chosen. Only a client that follows the map gets there. The price is a port to open. The Rust client follows the map but wants all keys, so it asks for `CLUSTER SLOTS STANDALONE`. |
