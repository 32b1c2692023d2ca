# One answer can show two shards at different times

Status: open.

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

None.

## Test

`testing/known-bugs/one-answer-shows-two-times.py` is expected to fail.

## Cost

None.

## Attempts that failed

Dates and holds were built against this kind of answer, and do not reach this case. Two leaders cannot read their times at one instant, so an exact answer would have to compare their clocks. Nothing more was tried.
