# A read of keys with lifetimes on two distant shards was refused

Status: fixed.

## How it showed

On an idle simulated cluster, from 120 ms one way with a `PTTL`, and from 180 ms with two `GET`s.

## Cause

Deadlines followed a node's least round trip, which is to its own shard. Such a read takes six or seven delays to the distant one. Both its delegate and the leaders gave it up after 0.7 s.

## Fix

A node [measures its distance](../../crates/protocol/src/time/distances.rs) to a shard that answers late. A deadline then grows by twelve round trips to the request's farthest shard, and by 2.1 s at most. A failed shard is detected as soon as before.

## Test

`keys_with_lifetimes_are_read_from_the_other_side_of_the_world` in `testing/sim/tests/sim/dating_costs.rs`. The mutant is `DeadlineIgnoresDistance`.

## Cost

One ping a second to each replica of a suspected shard. After all of a shard's replicas have been paused, its deadlines are too long [until it next answers a request](stall-passes-for-distance.md).
So [a write without a token gets no such time](pause-taken-for-distance-lets-a-write-land-late.md) from a leader.

## Attempts that failed

Extending only the delegate's deadline changed nothing.
