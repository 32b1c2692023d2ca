# Between sites, a request for a failed shard was refused after 1.2 s

Status: open, for round trips of over 140 ms. A model found it, testing the promised times on real processes.

## How it showed

The sites were those of the manual's example. The leaders were at b and the client at c, 80 ms there and back. A read of a paused shard was refused after 1.2 s, where half a second is promised.

## Cause

A request gave up after the time of a failover and two resends. Together those grew by fourteen round trips.

## Fix

That time no longer follows the distance. Between sites a shard is suspected after 350 ms of silence at most, and a probe must have had time to come back.

I first left out the probe. Healthy shards on links of 200 ms were then refused, since any slow answer makes them suspected.

## Cost

Between sites a failover takes about a second. Requests that used to wait it out are now refused after half a second, as the manual says.

## What stays

The refusal takes up to 350 ms and a round trip, which is over half a second from about 140 ms on. From 175 ms on, timers no longer know the round trip, and it takes about 2 s. It also comes later if the leader's last message has crossed the request.
A cure would probe the shards of an old request without suspecting them. That was not built. From round trips of 250 ms on there can be none, since a healthy shard's read takes two.

## Test

`a_failed_shard_is_refused_within_half_a_second_at_every_site`, and `so_it_is_across_an_ocean`, which is expected to fail. Both are in `testing/sim/tests/sim/late_writes/refusals.rs`.
