# One replica with a stale keep_tokens made its shard forget tokens early

Status: fixed.

## How it showed

With an hour in two configs and 2 s in the leader's, a resend after 6 s ran again. With `SENT` it got `EXPIRED`.

## Cause

Each leader went by its own setting. `SENT` was optional, and a token without it that the shard had forgotten looked new.

## Fix

`SENT` is required. Every message within a shard carries its sender's setting, and a replica goes by the longest that it last heard from each. A leader has heard from a majority, so a minority of stale configs never counts. The setting is lowered once all replicas have the lower one.

## Test

`testing/sim/tests/sim/time.rs`: `tokens_are_kept_for_the_longest_time_that_any_replica_is_set_to`.

## Cost

About 4 bytes in each message within a shard; the wire format changes.

## Attempts that failed

None.

## Review

By reading: the floor below which tokens are forgotten never falls, so a longer time that is heard of late cannot make a forgotten token look new.

Acks carry no setting, so [a steady leader could miss a follower's](steady-leader-misses-a-longer-keep-tokens.md). That is fixed.
