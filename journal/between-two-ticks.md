# `PTTL`s of several shards in one round

Status: current. It helps only on quick links.

This continues [One moment for each answer](one-moment.md).

## The problem

A connection's commands take effect in order, and only a message shows that one shard's reading followed another's. So a pipeline took a round for each `PTTL` of another shard, and rate limiters were over 100 times slower than on Valkey.

## The design

A shard already proves that a `TTL` has stayed the same from before the transaction's moment until after it. That proof serves a `PTTL` too, if it fits between two ticks of the shard's clock.
It was rejected for blocks, which would be refused for ever on slow links. But a pipeline can fall back.

- **A [pipeline tries](../crates/commands/src/session/clocks.rs) if its node's round trip is at most 250 µs,** for up to four shards, and only if that saves eight rounds.
- **Reads are [optimistic](optimistic-reads.md),** and get 16 attempts. Writes, and reads of busy keys, get 16 in the log. After a refusal the pipeline goes shard by shard for 128 rounds, which doubles while that recurs.
- **Scripts go as [shares](script-batches.md#shares), which each leader runs at its date,** once the span is known. So their node need not guess the time. That serves scripts with `TTL` on any links.

No clocks are compared, and no promise changes. One block or script can still read `PTTL` on only one shard.

| Option | Why not |
| --- | --- |
| Read deadlines, and subtract at the node | Two answers could then show different distances between the same two deadlines. |
| Bound each shard's clock by round trips, and choose an instant | Answers would rest on the clocks' rates to microseconds, and a part would have to name its leader's term. |
| Repeat only the proof, and keep the locks | It needs a new message. It would make a failed attempt much cheaper, and is the next thing to try. |

## Measurements

[`scripts/beside-valkey`](../scripts/beside-valkey/main.go) on a quiet machine of 32 cores, with `quick` builds of add55072 and 2391a718 in turn, without a profile or link delay. One connection sends 100 at a time. There were three runs of 1.5 s.

| Pipeline | Before, a second | After | Valkey is faster by |
| --- | --- | --- | --- |
| `TTL` | 46,296 to 57,562 | 45,958 to 52,399 | 7.4 to 8.8 |
| `PTTL` | 2,551 to 3,146 | 35,054 to 38,930 | 10.0 to 12.4 |
| A limiter as a script | 510 to 574 | 5,397 to 5,927 | 10.8, 11.8, **15.1** |
| A limiter as a block | 829 to 1,010 | **896, 955,** 13,229 | 5.8, **76, 87** |

The aim was 15. Optimistic reads had already cured the `TTL`s.

**The gain is not dependable.** In two of three runs the blocks went shard by shard throughout, and that was not traced. Either the proofs kept failing, or the node's measured round trip was too long for it to try.
On four busy cores, seven runs of the blocks gave 2,100 to 19,200 a second, and seven of the script 500 to 9,900. Each fallback after a refusal counts among the node's refusals, though no client sees it.

**These runs flatter it.** Shards that were founded on one machine tick almost together. After failovers their ticks drift apart, and fewer attempts will pass. That was not measured.

On links of 1 ms, or with more than a few shards in a pipeline, nothing is gained for `PTTL`. `PEXPIRETIME` remains the remedy there.
