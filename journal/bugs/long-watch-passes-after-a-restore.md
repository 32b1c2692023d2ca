# A long `WATCH` could miss a key that came and went after an unsafe recovery

Status: fixed.

## How it showed

In a directed test of a session, not on real processes. A client watched a missing key. The shard went back to an old state, and the key was set and deleted. Over five minutes later `EXEC` passed.

## Cause

[A deletion is forgotten after 33 periods](watch-misses-a-key-that-came-and-went.md), and a shard fails a watch that is as old. It tells that age by the period in the watch.
An unsafe recovery takes the shard back to an earlier period, so the watch seemed younger than it was.

## Fix

The client's node also times a watch on a missing key, by its monotonic clock from when it sent the `WATCH`. After 305 s `EXEC` answers `EXECABORT`. The 33 periods take at least 310 s.
A block with a token is sent all the same, with guards that cannot hold. It gets the token's saved answer, or else null.

A block that passes this check has until 308 s to be proposed. Its parts carry a [time limit](../../crates/protocol/src/time_limit.rs), even under a token, and however large they are.
A block that only reads is refused if its reply comes later than that.

## Test

`crates/commands/tests/session/resends.rs`: `a_long_watch_on_a_missing_key_does_not_pass_after_a_restore`. The test after it holds the other side, and the next is for tokens.

For the time limit, the two tests named `a_guarded_…` in `testing/sim/tests/sim/watches.rs`, `no_time_limit_counts_from_the_time_of_a_former_origin` in `crates/protocol/src/delegate/tests.rs`,
and `every_request_of_a_block_tells_the_replica_when_its_watch_on_a_missing_key_lapses` in `crates/server/src/frontend/clients/tests.rs`.

## Cost

Such a watch now always fails after 305 s. It used to last longer on an idle shard, and to answer nil if and only if the key had changed. No format changes.

A block that is still on its way at 308 s is refused, and its resend fails. One with a token now needs its shards' time, like a write without: it may take one more attempt after all replicas have restarted.

## Attempts that failed

None. A check at the shard would change verdicts that are in logs already.

## Review

The first test fails without the fix. But the node checked only before it sent the block. In the simulator, a block with a token whose node was then cut off for six minutes committed, although its key had come and gone.
The limit on writes without a token did not cover it, nor reads, large writes or a script's later attempts. The time limit above was added; it changes no verdict on a logged entry.

A node that learns of a new origin from a rejection now also forgets the shard's time. That of the lost history may be ahead, and would have stretched the limit. None of this was staged on real processes.

A second review found no fault in the time limit. A write is refused only between attempts or through the log, a leader looks for its record of a part before it looks at the limit, and the watch can only shorten the limit of a write without a token.
No wall clock is read. A delegate that lacks the shard's time asks for it.

But the node's own check broke the promise of `ONCE`. A resend whose first attempt had committed got `EXECABORT` if its watch was over 305 s old, as after a long outage, and its client could then book again.
Such a block now asks its token: `a_resend_gets_its_tokens_answer_however_old_its_watch_is` fails without that.

The guards that cannot hold had a model review. They are adjacent and on one key, so one of them fails whatever the block does.
