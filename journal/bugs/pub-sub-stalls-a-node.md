# Publishing or listing channels stalled a node, and deposed its leader

Status: fixed. Found by a model testing the limits on work.

## How it showed

Five connections had 1,000 patterns each, and one script published on 3,000 channels. Other clients waited for about a second, and the shard often elected another leader.
A message of 1 MB to 5,000 subscribers held up a small `SET` for 2.0 s. `PUBSUB CHANNELS` over 40,000 names of 4 kB did so for 1.0 s, with an election.

## Cause

The work depends on the node's subscriptions, and not on the request. Each caller had to remember to charge for it, and a script's `PUBLISH` did not. The others charged only afterwards, so one message or one listing had no bound.

## Fix

The only way to find a channel's subscribers is now a `Search`, which demands a budget, stops when that is used up, and goes on in the next turn. Counting for a client's `PUBLISH` and delivering both use it.

A script whose counting exceeds its allowance moves to a background thread. There counting has no limit, or the script would be too expensive on some nodes only. A `PUBLISH` whose reply the script drops counts nothing.

`PUBSUB CHANNELS` takes the names at one instant, and matches them over several turns. Its reply is written in one go, so it fails above 32 MiB of names, as `KEYS` does above 8 MiB.

In the three cases the `SET` now waited at most 0.08, 0.06 and 0.07 s on a debug build, with no election.

## Tests

`crates/commands/tests/session/channels.rs`, and `a_large_message_to_many_subscribers_is_spread_over_turns` in `crates/server/src/frontend/tests.rs`.

## Cost

The limit on that reply.
