# After a change of leader, large replies can use up a small disk's reserve

Status: open.

## How it showed

Shard 0 had disks of 128 MiB with 14 MiB free. Its leader was paused for 40 ms, while 24 blocks came, each with a small `SET` on shard 0 and an `MGET` of 3 MB on shard 1. Shard 1's leader proposed them and was killed.
Ten committed, two of shard 0's disks had no byte left, and it still refused `DEL` 30 s later. With 4 and with 12 blocks it went on deleting.

Once space was added, the shard healed by itself and had the ten writes.

## Cause

A leader keeps [large replies](other-shards-replies-use-up-the-reserve.md) from a small disk by abandoning the transaction in place of its first vote. A new leader cannot abandon what it has inherited,
because its predecessor may have voted. So it casts every such vote, and shard 0 must log them. By the code, the same holds for a second vote, and for [large writes](large-writes-use-up-the-reserve.md) that the small shard's own new leader inherits.

## Fix

None. Use disks of at least 1 GiB.

## Test

`the_replies_of_inherited_transactions_count_against_a_small_margin` in `testing/sim/tests/sim/full_disks.rs` is expected to fail.

## Cost

None.

## Attempts that failed

None was built. Two were considered:

- Logging the announced sizes and the flag for a small disk. A successor could then tell at the final timestamp that no predecessor has cast this vote, and abandon. That would make atomicity depend on flow control.
- Putting off a large delivery while the shard is full. That keeps the keys of an acknowledged write locked until somebody frees space, and under total order it blocks the deletes too.
