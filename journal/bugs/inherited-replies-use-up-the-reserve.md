# After a change of leader, large transactions can keep keys locked on a full shard with small disks

Status: open.

They used to use up the reserve, and the shard then refused all deletes. That is fixed, but for two cases. What is left is a wait at their own keys.

## How it showed

Shard 0 had disks of 128 MiB with 14 MiB free. Its leader was paused for 40 ms, while 24 blocks came, each with a small `SET` on shard 0 and an `MGET` of 3 MB on shard 1. Shard 1's leader proposed them and was killed.
Ten committed, two of shard 0's disks had no byte left, and it still refused `DEL` 30 s later. With 4 and with 12 blocks it went on deleting.

Once space was added, the shard healed by itself and had the ten writes.

## Cause

A leader keeps [large replies](other-shards-replies-use-up-the-reserve.md) from a small disk by abandoning the transaction in place of its first vote. A new leader cannot abandon what it has inherited,
because its predecessor may have voted. So it casts every such vote, and shard 0 must log them. By the code, the same holds for a second vote, and for [large writes](large-writes-use-up-the-reserve.md) that the small shard's own new leader inherits.

## Fix

Partial. A leader may put off a delivery for as long as it likes, so that is where the small shard protects itself (`delivery/flow/small_disks.rs`). No vote or outcome changes.

- It delivers large replies only [as the earlier ones are forgotten](checkpoints-of-replies-use-up-the-reserve.md). That suffices while their delegates and their other shards are up.
- While the shard is full, the large replies that it keeps and the large writes that this leader has delivered since must fit in the margin. A delivery that does not fit waits, outside the throttle's queue,
  until replies are forgotten or the shard has room again. The first always passes, and so does whatever a full shard accepts.

On real processes, with the case above and the delegate paused from the moment of the kill, the shard refused `DEL` in five runs of five before, and in none of nine after. It delivered the rest once the delegate went on.
With a live delegate, or with inherited `COPY`s of 1 MB, neither version got stuck this time. But the old one had no byte left in 12 runs of 14, and the new one in none of 12.

**What is left.** A waiting transaction keeps its keys locked, although its client may have been told that it committed. Reads and deletes of those keys are refused, and so is `FLUSHALL`. Delete other keys, bring the delegate back, or add space.

Where no delete could pass a waiting delivery, none waits, and the reserve can be used up as before: with `delivery = "total-order"`, and beside an inherited `FLUSHALL`. Each further change of leader also allows another margin of large writes.
Disks of at least 1 GiB are not subject to any of this.

## Test

`the_replies_of_inherited_transactions_count_against_a_small_margin` and `the_writes_of_inherited_transactions_wait_for_room_on_small_disks` in `testing/sim/tests/sim/full_disks.rs`.
`a_full_shard_can_delete_the_keys_of_what_it_has_inherited` is expected to fail.

## Cost

The locks above. Some of those transactions would have fitted in the reserve.

## Attempts that failed

The wait is what was built. To end it, the shard must store or abandon what it has no room for. These were considered, and not built:

- Logging the announced sizes and the flag for a small disk. A successor could then tell at the final timestamp that no predecessor has cast this vote, and abandon. That would make atomicity depend on flow control.
- Logging no outputs of other shards. A delegate could then no longer get the whole answer from any one shard, and tokens and large writes would still need the room. It changes both formats.
- Letting the small shard vote last. Two small shards cannot both do so, and a new leader of the small shard still cannot abandon.
