# A hold of a shard's time delays requests that touch no slow shard

Status: fixed.

## How it showed

It came with the fixes of two wrong answers: [the holds](ttls-of-two-shards-count-from-two-instants.md), and [their extension to writes that give a lifetime](lifetime-begins-after-a-later-time.md).
While blocks read lifetimes on several shards, one shard's leader pauses. In the simulator a `SET … PX` on a healthy shard then takes 19 message delays, not 2. On real processes a `PTTL` took up to 85 ms, not 33.

A distant shard does the same all the time, so requests that read lifetimes on all shards queue behind each other. With one shard 100 ms away, 41% of them passed their deadline in the simulator, and were refused.
Since holds [move to one instant](one-answer-shows-two-times.md#cost), they last longer, and that is 74%.

## Cause

A shard shows no later time until it hears that the transaction's other shards hold theirs, or gives up. Everything that reads or gives a lifetime waits for that.

## Fix

[Holds are gone](../one-moment.md). No request waits for another's time.

## Test

`a_paused_leader_holds_up_no_request_of_another_shard` and `reads_of_lifetimes_do_not_get_each_other_refused_beside_a_distant_shard` in `testing/sim/tests/sim/dating_costs.rs`.

## Cost

A block is now [refused if its own `TTL`s keep changing](ttls-of-several-shards-can-be-refused.md).

## Attempts that failed

None was made.
