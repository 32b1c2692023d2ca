# Pipelined commands

Status: current, and continued by [pipelined blocks](pipelined-blocks.md) and [withdrawals](withdrawals.md).

## The problem

Commands on one connection take effect in order, and each takes a round of several message delays and a sync.
Run one after another, a pipeline of 1,000 `SET`s would take 1,000 rounds: seconds, where users of Redis expect
about the time of one command.

## Options

1. **One at a time.** Right, and slow.
2. **All at once, with the replies put back in order.** Wrong, so it was not built. Pipeline `SET data …` and
   `SET ready 1` to different shards, and another client can see `ready` without `data`. That the keys differ
   does not help.
3. **Merge what is waiting into one transaction.** Running commands at a single instant is one of the ways to
   run them in order, so no client can tell. They need not be independent either, as each step sees the writes
   before it.

We merge, up to 256 commands, and never wait for more to arrive: a lone command goes at once, and whatever comes
in while it runs forms the next batch.

The catch is that a transaction is all or nothing and a pipeline is not. A merged transaction that does not
commit has changed nothing, so it is taken apart:

- If a command **failed**, those before it run again without it. It then comes first in the next batch, where
  it sees just what it would have seen alone, so a failure there is its answer.
- If the transaction was **refused**, each command tries alone, since a refusal does not say whose shard is down.

Transactions needed for a pipeline of 256 commands, counted against a map in memory. One at a time takes 256.

| Pipeline | Transactions |
| --- | --- |
| All succeed | 1 |
| One in the middle fails | 4 |
| All fail | 256 |
| Every second one fails | 384 |
| One is on a shard that is down | 257 |

So the worst of these costs half as much again as not merging. Merging costs the door about 0.3 µs a command,
parsing included.

On real processes (fce5da0, 3 shards of 3 replicas, 1 ms delay, a shared machine at load 40), redis-py sent
pipelines of 256 commands on keys spread over all shards. "One at a time" is the same build with
`MAX_MERGED_COMMANDS` set to 1. Medians of five, with their ranges, in milliseconds:

| Pipeline | One at a time | Merged |
| --- | --- | --- |
| 256 `SET`s | 927 (910 to 4,058) | 8.6 (8.2 to 10.8) |
| 256 `GET`s | 958 (945 to 996) | 9.6 (8.7 to 9.9) |

## What is not merged

Blocks have since come to [share transactions too](pipelined-blocks.md).

- `MULTI` blocks, `MSETNX` and `OUTCOME`: each can be rejected in a way that is its own answer, and a
  transaction has one token. A client that wants many blocks in flight uses `ASYNC`.
- `WATCH` after a write. My first version merged it like any read, but versions are read from before the
  transaction, so `SET k …` and `WATCH k` would have watched the version that the `SET` replaced.

## How we know it is invisible

A property test, and the fuzzer, feed the same input to two sessions: one gets it a byte at a time, so that
nothing is merged, and the other in large reads. Replies and data must be equal. The test fails, as it should,
when `WATCH` is merged after a write, when `MSETNX` is merged, and when a failure is blamed on the wrong command.

## The price

A merged transaction goes to every shard that any of its commands touches. Its first command therefore waits for
the slowest of them, and reads that were merged with a write, or with reads of other shards, go through the log.
