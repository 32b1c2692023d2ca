# A failed shard's clients could keep everybody's new connections waiting

Status: fixed.

## How it showed

By reading [the first fix for reconnecting clients](reconnecting-clients-never-get-an-answer.md), and in a test of the frontend. It has not been seen on real processes.

## Cause

Requests for a failed shard can fill their quota, and that refusal counted as an overload. Each then held one of the 64 places for new connections for up to a second.
Clients that kept coming back would hold nearly all of them.

## Fix

The event loop tells the frontends which shards have had no leader for longer than a failover takes. A request that needs one of them holds no place, and its refusal is no sign of overload.

## Test

`crates/server/src/frontend/clients/tests.rs`: `requests_for_a_shard_that_is_known_to_have_failed_keep_nobody_out`, `a_failed_shards_full_quota_is_no_overload`.
`crates/protocol/src/delegate/tests.rs`: `a_suspected_shard_is_listed_as_failed_only_after_the_time_of_a_failover`.

## Cost

None. On a node that is overloaded already, new connections can still wait behind such requests for the time of one failover.

## Attempts that failed

Exempting every *suspected* shard. An overloaded shard is suspected again and again, and each time the whole crowd got in.
With that rule 4,723 of 24,000 had booked after 20 s. Without it, all had within 26 s in each of three runs.

## Review

A model review found that mistake, and that the refusal still counted as an overload. Each part of the fix was then taken out alone, and its test failed.

On real processes, 3,000 reconnecting clients of a paused shard did not delay a bystander's new connections: all 30 were answered, with a median of 0.02 s.
