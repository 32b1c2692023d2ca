# After two healed faults, a leader that other shards could not reach did not give way

Status: fixed.

## How it showed

One replica at a time lost its links to the other shards while it led, and each cut was healed before the next. After the third, the other shards could not use the shard for a minute, and later for up to an hour.

## Cause

A replica that has given way to a [complaint](../complaints.md) is in cooldown, and passed on no complaints, even if no other replica could and the cause had long gone.

## Fix

The replica remembers its complainant, the node whose complaint began the cooldown. While it gets further complaints it pings that node, and an answer ends the cooldown.

Silence may also mean that the complainant has died. So the replica passes complaints on all the same, and names its complainant. The leader pings that node too, and upholds the complaint if for 3 s it
has had neither an answer nor a complaint from it. The present leader is then no better for that node than the replica would be.

No cooldown ends in its first 3 s, which limits the elections on a link that flaps.

## Test

`a_cooldown_ends_when_it_is_in_the_way_and_its_cause_has_healed`, `a_cooldown_is_overruled_if_its_complainant_has_died` and `each_replica_is_the_only_one_in_somebodys_reach`, in `testing/sim/tests/sim/complaints.rs`.
Each has a mutant that fails it. `every_replica_is_out_of_somebodys_reach` is unchanged.

## Cost

`PassedOn` has one more field. While a complaint waits for a cooldown, two nodes each send up to 20 pings a second.
Links that keep failing and healing can now cause about one election a second, where they caused three in a minute and then left the shard out of reach.
If every replica is out of some live node's reach, one of those nodes still waits for a cooldown.

## Attempts that failed

Judging the complainant dead by the leader's pings alone. If each replica is the only one that some node reaches, the lead then goes round for ever. So its complaints count as signs of life too.

## Review

The first two tests each fail without their rule, and the first case holds on real processes. In 60 simulated runs, links between six nodes and two replicas of a shard were cut at random, one way or both,
and drawn anew every 15 s, eight times. Each node read once a second. No such period had more than two seconds with a read that failed, or more than three elections.
