# Keyspace events

Status: current.

This continues [Pub/sub](channels.md).

## The problem

Spring's indexed sessions send `CONFIG SET notify-keyspace-events`, and then listen for `del` and `expired`. Holds need the same. A cluster in which nobody listens must pay nothing.

## What turns them on

| Option | Why, or why not |
| --- | --- |
| A setting of each node, as in Redis | Behind a load balancer, the setting and the subscription reach different nodes. A restart would lose it, and Spring sets it only once. |
| A setting in every shard's log | It needs a new control, and a rule for shards that are added, restored or down. |
| **Subscribing** | Chosen. Nodes already report their subscribers to every replica, so one more topic tells a leader that somebody listens. `CONFIG SET` only checks its flags. |

The price is that a leader which has just restarted logs no events until the nodes have reported again. Since level 5, such a gap [disconnects the subscribers](bugs/subscriber-silently-misses-key-events.md).

## How they travel

An event on its channel's shard would make every deletion a transaction of two shards, and one shard would get all. So the key's own leader logs it beside the delivery, and a subscription to such a channel listens to all slots, as a pattern does.
One message is logged, and the subscriber's node makes both of Redis's from it. A restricted user gets only those about keys that it may read.

## Which

`del`, `expired` and `hexpired` follow from [a second run](bugs/overwritten-key-has-no-expiry.md) of a part's writes. The others, such as `set` and `lpush`, are commands' names, which no shard knows. They are not sent, whatever the flags say.

The old name of a `RENAME` gets `del`.

## How soon

A key that nobody touches is announced when the search for due keys finds it, which ran twice a second. On real processes one event came after 383 and 481 ms, and Valkey's after 7 ms. So the search is ten times as frequent while somebody asks for events.
An alarm for idle leaders was built too, and removed: its mutant survived, as the simulated leader announced within 100 ms without it.

## Checks

Directed simulations catch three mutants. Another, which let controls announce deletions, had survived. It changed nothing, since a leader's run of a control has no writes. So that check is gone, and two tests hold that a move neither announces nor logs a deletion.

In [the runs with holds](field-lifetimes.md#checks) no event may be early, made up or repeated, and none may be lost while its subscriber stays connected.

`scripts/stock-clients --only spring-session` runs Spring Session 4.0 with `@EnableRedisIndexedHttpSession` and no settings, through the death of a leader. It finds sessions by their user, and each is announced once as deleted or expired. Nothing had to change for it.
