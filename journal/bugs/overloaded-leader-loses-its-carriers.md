# An overloaded leader lost its carriers, and every other shard asked it again

Status: fixed.

## How it showed

After a zone was lost on 180 servers, 149 bookings were refused. In the simulator, a shard whose leader was just over its capacity never recovered.

## Cause

The leader's own queue made every ack late, so it judged its followers unfit to carry. And the other shards' status queries, resends and probes added to its packets.

## Fix

[A shard whose machines are all starved](../starved-shards.md) has the rules, their costs, and the attempts that failed.

## Test

`a_leader_that_gets_all_acks_late_keeps_its_only_carrier_unless_that_is_the_slow_one` in `testing/sim/tests/sim/carriers.rs`, and `among_many_shards_each_seldom_asks_a_slow_leader_again` in `packets.rs` beside it.

`followers_at_another_site_carry_nothing` used to move the followers away in the middle of a term. Distance is now judged once in a term, so that test changes the leaders afterwards. Its mutant is still caught.
