# Pipelined blocks, and long pipelines

Status: current. [Withdrawals](withdrawals.md) has how a pipeline's round is voted on today.

This continues [Pipelined commands](pipelined-commands.md).

## The problem

A connection ran one `MULTI` block in each round. ioredis and Lettuce put a whole application on one connection, so they got 260
transactions a second: 1,000 blocks took 3.9 s. A million pipelined `INCR`s took 20 s in rounds of 256, long enough for go-redis to time out
and send them all again. Each block must keep its own outcome, and no other client may see a later one without an earlier one.

## Options for blocks

| Option | Verdict |
| --- | --- |
| Run blocks on different keys concurrently, and put the replies in order | Not built. Another client could see the second without the first, and a first that is retried after a failover would commit last. It could only have been a setting. |
| Chain them: each votes once its predecessor is decided | Not built. That is still a message delay for each block. |
| Merge them as plain commands are merged | **Chosen for blocks without conditions and tokens.** It does not do for bookings: a transaction has one token, `REQUIRE` would miss the earlier blocks' writes, and each decline would cost two more rounds. |
| **A batch: one multicast, with a verdict for each member** | **Chosen for the rest.** It is atomic, so order and failover need no new argument. The protocol changed in three lines. |

The difficulty in a batch is that a shard knows only its own verdicts. Booking 1 sells a seat on shard A, and shard B declines it. A
has meanwhile refused that seat to booking 2.

| Option | Verdict |
| --- | --- |
| Batch only blocks that share no written key | Not built. All bookings of a train add to one counter. |
| A second round of votes | Not built. A chain of *n* dependent blocks may need *n*. |
| **Assume that earlier members commit, and report who has read whose writes** | Chosen. All nodes end the batch before the first member that has read a rejected write, and the session sends the rest again. The first member has read nobody's, so a dependency never stops all progress. |

The worst case is a pipeline in which each block is declined by one shard and read by the next on another. It takes one round for each
block, as before. The window then shrinks to four times what got through, so each step is sent under five times, and not 128.

## What went wrong on the way

- **Escrow takes a test to see the counter as it was before its own transaction's adds.** In a batch a test also sees the adds of earlier members. I
  found that by reading `escrow.rs`, and such a key is now locked for writing. The mutant without that rule survived 50,000 seeds,
  because nearly every batch also read the counter and so locked it anyway. With batches of only adds and tests, seed 4,698 catches it.
- **A member must not read a version.** All members write under one timestamp, so the verdict would depend on it. The session never puts
  `WATCH` in a batch, but my first workload did, and seed 21 failed. The rule is now stated where batches are made.
- **The simulator's bound on a log assumed 600 bytes for a request.** Batches of 10 KB broke it in 2 of 40,000 seeds. It now adds the excess of the
  batches and collection commands that were really sent, and is unchanged for runs without those.

The simulator's reference model knows nothing of batches: it runs the answered members one at a time, with nothing in between. On real processes,
[a test](../crates/cli/tests/cluster/pipelines.rs) pipelines dependent blocks while leaders are killed and paused, and every concurrent read must show a prefix of those that committed.

## Long pipelines

Only a larger transaction helps, since there can be one at a time. But 16,384 waiting commands take megabytes, and a node drops the connections that hold
the most when all hold too much: a hundred bulk loaders that work today would have been dropped. So a window starts at 256, doubles while all goes well, and
only four connections of a node may grow at once. More than four are fast enough together.

## Measurements

`scripts/one-connection` on a quiet machine with 32 cores: 8 × 3 with 1 ms links, beside a Redis without delay that syncs every write. Medians of three runs, or six
for the rows that the window does not affect. "Before" was measured earlier, with other clients. The other client sends one `INCR` at a time; with nothing else
running it waits 6.2 ms (median) and 6.9 ms (p99).

| On one connection | Before | Now | Aim | Redis | The other client, median and p99 |
| --- | --- | --- | --- | --- | --- |
| A million `INCR`s, window 8,192 | 20 s | **2.8 s** (2.6 to 2.8) | 3 s | 2.4 s | 10.1 ms, 18.7 ms |
| The same, window 4,096 | | 3.6 s (3.5 to 3.7) | | | 8.7 ms, 14.3 ms |
| `SCAN` of a million keys, `COUNT 1000` | 12.5 s | **5.0 s** (4.7 to 5.3) | 5 s | 0.9 s | 6.3 ms, 8.3 ms |
| The same, under 20,000 `SET`s a second | | 5.4 s | | | 6.4 ms, 8.8 ms |
| 1,000 blocks | 3.9 s | **0.044 s** | 0.2 s | 0.006 s | 6.8 ms, of a few requests |
| 1,000 bookings with `ONCE` and `REQUIRE`, a tenth declined | | 0.046 s | | | 6.8 ms, of a few requests |

I had estimated 2.5 s for a window of 4,096, and was wrong, so it is 8,192. **The other client does notice the first row**: it is never refused, but waits
4 ms longer (on Redis, 2 ms), and at worst 23 ms. A leader handles its thousand steps in one piece. A smaller window trades that against speed, and does not remove it.

## What is still slow

A block with a script takes a round of its own. Its steps come from a run on guessed data, so in a batch every member would first be stale. Fetching for all
members at once was [built later](script-batches.md).
