# One answer can show two shards at different times

Status: open.

This is about `PTTL`. `KEYS` and `DBSIZE` have [a file of their own](keys-shows-two-times.md).

## How it showed

In [the check of the promises](../promise-check.md), once in 109,578 transactions, while leaders were paused for up to 30 ms. `KEYS` listed a key of one shard, and left out a key of another whose deadline was at least 5 ms later.

A directed case sets `early` on one shard. After the reply it sets `late` on another, with a lifetime that is 2 ms longer. The links take 5 ms, and the second shard's leader is paused for 30 ms during the read.

| Answer | ec523ab5 | With no pause | 3b40752, before dates |
| --- | --- | --- | --- |
| `KEYS` has `early` and not `late` | 5 of 45 | 0 of 51 | 2 of 52 |
| A block's `PTTL` of `early` is more than that of `late` | 10 of 45 | 0 of 51 | 28 of 52 |
| A block finds `early` alive and `late` gone | 0 of 46 | 0 of 52 | 0 of 52 |

No one instant gives the first two answers, which breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable). No write was lost, no key ended early, and no request that began after a deadline saw the key.

## Cause

By reading, it is what the [holds](ttls-of-two-shards-count-from-two-instants.md) leave. Each shard's date is the time at which its own hold began. The holds overlap, so no other request sees a time that contradicts the order.
But they begin as far apart as one leader hears of the locks later than the other, and a client that knows both deadlines can tell. A hold is given up after 50 ms, or later on a slow network, which limits the difference.

An ordinary command finds a key gone only once it has been deleted through the log, which would explain the last row. A snapshot of keys goes by its date alone.

## Fix

None is in the code. One was built and measured in the simulator, on two shards.

### `PTTL`: every fix must refuse distant shards, or slow their writes

Suppose that a shard answers a `SET … PX` within *w*, that messages between shards A and B take *d* > *w* + 2 ms, and that clocks need not agree.
A client beside each shard sets a key at the same moment, with the same lifetime. Much later, a block at A reads both lifetimes.

Now move all that happens at B later by *s*, with its clocks and its client, where *w* + 2 ms < *s* < *d*. Messages take *d* + *s* one way and *d* − *s* the other. In a second run, move it earlier by *s*.
Every node sees the same messages at the same readings of its clocks in both runs, so the block gets the same answer. But A's key must have less left in the first run, and more in the second. One answer is wrong, however long the block waits.

So a fix must refuse every such block while the links are slower than a write, or make each write of a lifetime take about as long as the slowest link, or rest on synchronized clocks.
**This does not show that no fix is possible**, for a refusal is allowed.

The first way was tried: a leader gives up a hold that has lasted longer than a limit when it hears of the others. Each cell is of 120 blocks, with pauses of 0 to 30 ms.

| Limit | Links of 1 ms | Links of 5 ms | Links of 20 ms |
| --- | --- | --- | --- |
| None | 16 inverted | 8 inverted | 0 inverted |
| 10 ms | 8 inverted | 0 inverted | All refused |
| 2 ms | 0 inverted | All refused | All refused |

A limit that suits the links removed the inversions with no refusal. No fixed limit suited all three. Nor is the answer then exact: with 5 ms links and a limit of 10 ms, the difference between the two lifetimes still ranged from 7 to 12 ms.

### Left to try

- A limit that follows the time which a write takes on each shard.
- For exact lifetimes, shards would have to agree on the offsets between their clocks, hold matching times, and delay the reply to a write by the uncertainty of those offsets. That is clock synchronization, and was not built.

## Test

`testing/known-bugs/one-answer-shows-two-times.py` is expected to fail.

## Cost

None.

## Attempts that failed

Dates and holds were built against this kind of answer, and do not reach this case. A fixed limit on holds failed as a general fix for `PTTL`, as above.
