# After a change of leader, large transactions can use up a small disk's reserve

Status: open.

## How it showed

Shard 0 had disks of 128 MiB with 14 MiB free. Its leader was paused for 40 ms, while 24 blocks came, each with a small `SET` on shard 0 and an `MGET` of 3 MB on shard 1. Shard 1's leader proposed them and was killed.
Ten committed, two of shard 0's disks had no byte left, and it still refused `DEL` 30 s later. With 4 and with 12 blocks it went on deleting.

Once space was added, the shard healed by itself and had the ten writes.

## Cause

A leader keeps [large replies](other-shards-replies-use-up-the-reserve.md) from a small disk by abandoning the transaction in place of its first vote. A new leader cannot abandon what it has inherited,
because its predecessor may have voted. So it casts every such vote, and shard 0 must log them. By the code, the same holds for a second vote, and for [large writes](large-writes-use-up-the-reserve.md) that the small shard's own new leader inherits.

## Fix

Partial. Four rules keep such transactions from being inherited, or from committing. Each abandons only what could be abandoned before, so atomicity does not depend on them.

- A shard with small disks votes after those with large ones, and abandons the attempt if their votes are larger than announced. That ends the case above.
- A part that needs a date gives no vote to look at. So a new leader abandons one that it has inherited without its date, if another destination has small disks.
- A shard with small disks runs each part before it proposes it. The large ones that have had no vote must fit in its margin together, so its own new leader inherits no more.
- A large verdict must be announced before its part is proposed, and not only before its vote. That holds if another of its shards is known to be small. A small shard that knows of none risks one unannounced verdict at a time.

Telling all shards of a small disk in advance would have been simpler, but shards that share no transaction must exchange no message.

For what still gets through, the small shard delivers large replies only [as the earlier ones are forgotten](checkpoints-of-replies-use-up-the-reserve.md). That suffices while their delegates and their other shards are up:
on real processes, with the case above, it then had room left and went on deleting.

**What is left.** The small shard votes without waiting if the other has small disks too, or goes last for a hot key. It then still gets large replies if the values grow between a proposal and its vote,
or if a hot shard with large disks has had no proposal from it for 4 s.
If the delegate or another shard is down, nothing is forgotten. The shard delivers one large reply a second, until its checkpoint no longer fits. With the delegate paused from the moment of the kill,
it refused `DEL` in four runs of four, also once the delegate was back. It healed when space was added. Disks of at least 1 GiB have a margin of 64 MiB, and nothing is paced there.

That was left. The transactions have committed, so the shard can only store them or put them off, and the latter [stalled other shards](#review). Storing less changes two stored formats, and does not help with writes.

## Test

`the_replies_of_inherited_transactions_count_against_a_small_margin` and `what_a_full_shard_has_inherited_keeps_no_key_locked` in `testing/sim/tests/sim/full_disks/inherited.rs`, and
`a_small_disk_gets_none_of_the_large_replies_that_a_large_one_has_inherited` and `a_small_disk_inherits_no_more_than_its_margin_holds` for the first three rules.
`no_checkpoint_outgrows_the_margin_for_replies_that_were_large_when_proposed` has the fourth, and also the first staging of this bug, in which shard 1 has large disks.
The older tests need one margin sixteen times as large, and values that grow, or nothing large would be inherited.
`inherited_replies_fit_in_a_small_margin_while_their_delegate_is_away` is expected to fail.

## Cost

A leader with large disks runs a part once more if it outputs values and has a shard with small ones.

With disks under 1 GiB a leader runs each writing part once more, and a transaction that outputs values and also has a shard with large disks waits for that one to vote. Six clients made 3,400 of those in 4 s on 1 ms links, against 5,600, but that compares a debug build with a release on a busy machine.

While their delegate is down, each inherited large reply holds up the shard's other expensive requests, and the inherited ones behind it, for up to a second.

## Attempts that failed

**Putting off the delivery** was built in 526859d1, and undone. A full shard delivered only as many large replies and writes as its margin holds. The others waited, with their keys locked, until replies were forgotten or the shard had room.
With the delegate paused, the shard then refused `DEL` in none of nine runs, against five of five before. But it caused a new wait without end: see the review.

At first the small shard also judged the votes on reads. Those carry only sizes and are never announced, so an `MGET` of thousands of keys was always refused. Reads are now exempt, and with them what a script that only reads fetches.

These were considered, and not built:

- Logging the announced sizes and the flag for a small disk. A successor could then tell at the final timestamp that no predecessor has cast this vote, and abandon. That would make atomicity depend on flow control.
- Logging no outputs of other shards. A delegate could then no longer get the whole answer from any one shard, and tokens and large writes would still need the room. It changes both formats.
- Lowering the part's logged quota of outputs to what was announced. A successor would then vote only sizes, also on values that have grown. But the quota also cuts batches and what stale scripts fetch, and those cannot say how much they need.
- Letting the small shard vote last. Two small shards cannot both do so, and a new leader of the small shard still cannot abandon.

## Review

A model review found no wrong answer in the put-off delivery. Only the leader decided it, and the transaction kept its locks. But the locks spread. In the simulator, a full shard's new leader inherited four blocks that appended
to the same two large keys, and each set a key on a healthy shard. No node but the old leader was down. The second waited for room, so the last two got no vote. For as long as the shard stayed full:

- the healthy shard, with disks of any size, could not read its keys of those two;
- the large keys could not be deleted, though they may be all that fills the disks;
- `FLUSHALL` was refused, and held up a write on a third shard for 0.7 s.

Without the wait all of these go through, and on real processes inherited writes had never stopped a shard. One shard must not stall others, so the wait was undone. `what_a_full_shard_has_inherited_keeps_no_key_locked` is that case.
The test that was expected to fail showed only the wait's own locks. The present one shows the bug above.

Waiting only for replies that their delegate has not released would end with the delegate's return. It was not tried, and would spread locks in the same way until then.

A further model review checked the replaced tests. They had lost two assertions that still hold, and those are back: the full shard takes a delete after the large replies, and all four inherited writes are delivered.
The bound on the checkpoint while the delegate is away is now the expected failure. What else went described only the wait.
