# In the second after a leader has lost its followers, a read is refused after 0.7 s, not within half a second

Status: fixed.

## How it showed

In a directed test. Both followers died or were paused. A read that came up to 0.9 s later was refused after 0.71 to 0.73 s, at any node. One that came after 1.5 s took 0.37 s.

## Cause

The leader steps down only after a second without a majority. Until then it answers probes, so nobody suspects it, and [the earlier refusal](first-read-is-refused-late.md) does not apply.

## Fix

Once a majority has for 0.4 s neither acked nor reported a slow save, the leader tells the delegates of waiting reads. They refuse those that are over 50 ms old.
So silent followers get as long as a silent leader does. The leader still steps down only after a second.

## Test

`a_read_is_refused_within_half_a_second_of_the_death_of_both_followers` in `testing/sim/tests/sim/refusing.rs` has dead and paused followers, reads of one shard and of two, at the leader and elsewhere, with and without writes beside them.
The test after it shows that a shorter stall refuses nothing.

## Cost

If all followers that a majority needs are wholly silent for 0.4 to 0.7 s, reads are now refused that used to be answered late. Slow disks and large blocks on slow links do not count as silence.

## Attempts that failed

Two were built, in the simulator only. In both, a delegate whose read has waited 175 ms asks the leader every 50 ms whether it still has a majority, and refuses the read if not. That takes two new messages.

1. The leader says no once a majority has owed it an ack for 350 ms.
2. It also [checks its followers' processes](../../crates/protocol/src/group/detector.rs), and says no only if too few of those answer.

Each row is three reads: of one shard at another node and at the leader, and of two shards. Times are in milliseconds.

| Both followers | Before | First | Second |
| --- | --- | --- | --- |
| Are dead or paused | refused at 726 | refused by 425 | refused by 425 |
| Restart at once, with slow disks | refused at 423 to 726 | the same | the same |
| Take 0.5 s to receive a large block | served | served | served |
| Have a turn of 550 ms | served | **refused** | served |
| Take 550 ms to save | served | **refused**, if of two shards | served |
| Get no core for 550 ms | served | **refused** | **refused** |
| Have their packets to the leader delayed by 550 ms | served | **refused**, if of one shard | **refused**, if of one shard |

The second meets the bound in the case that showed the bug, but not beside followers that restart. And it refuses reads that a starved machine or a congested link now only delays.
No rule can avoid that: after half a second, followers that will answer in another 50 ms look like paused ones. It would trade answers for refusals that come 0.3 s sooner, so it was dropped then. The fix makes that trade after all, because the promise does.

The first form of the fix had delegates count the whole shard as failed. That also refused writes which would have committed, and four directed tests failed.
