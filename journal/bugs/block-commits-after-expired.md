# A block commits after a resend or OUTCOME has said EXPIRED

Status: open.

## How it showed

By reading, and then on real processes, four times in four. A block under a token waited at a paused follower. The wall clocks went two hours ahead, `OUTCOME` said `EXPIRED`, and `GET` showed that nothing
had been applied. Then the clocks were corrected, the follower woke, and the block committed. An application that had read the data, as the error tells it to, and booked again under a new token would pay twice.

The token's own block still runs at most once, and no other answer changes.

## Cause

`EXPIRED` is not saved under the token. It is final only if every later copy meets as high a bound on `SENT`, and there are two ways not to:

- One of the two bounds is the leader's wall clock less `keep_tokens`. It goes back with that clock, under a leader with a slower one, or if `keep_tokens` is raised.
- The bounds are fixed when a copy is proposed. A copy of several shards that was proposed just in time can be ordered after one that was proposed too late. This needs no wrong clock, but a copy
  that is still undecided when its `SENT` is `keep_tokens` old. It was found by reading only.

## Fix

None yet. `EXPIRED` should be saved like any other answer, with the `SENT` that it closes, so that the name stays free for a later one. That changes what a logged delivery writes, and so the disk format and the peer protocol.

Until then, after `EXPIRED` for a token of which a copy went unanswered: correct the clocks, have the node that took the copy running or stopped for good, and let its shards finish what is pending. Then ask `OUTCOME` again, and read the data only if it still says `EXPIRED`.

## Test

`testing/known-bugs/block-commits-after-expired.py`, which is expected to fail.

## Cost

None yet.

## Attempts that failed

Two changes to the leader alone were thought through, and not built. Neither closes the second way.

- A bound that never falls below a `SENT` that it has turned away. One request with a `SENT` a day ahead, at a leader two days ahead, would then block all new tokens for a day.
- No bound by the wall clock. A new or restored shard would then run a resend of any age.
