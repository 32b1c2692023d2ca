# A subscriber to the events of many keys is disconnected at once

Status: fixed. No release had it.

## How it showed

A model testing [the fix for gaps in events](subscriber-silently-misses-key-events.md) subscribed to 3,000 keys in one command, beside ordinary writes. The node confirmed that and then closed the connection, at 15 attempts of 20.

## Cause

The reply to a first subscription must wait until its node is past the gap that precedes it. A reply stops waiting once it holds back 64 KiB, and its own size counted towards that. So the first event released a long reply, and another shard's gap then disconnected the client.

## Fix

Only the messages behind the reply count. The reply itself was already charged to its connection, so this costs nothing.
A burst of 64 KiB of messages within those round trips can still disconnect a new subscriber.

## Test

`key_events::a_long_reply_to_a_subscription_also_waits_until_the_gap_is_passed`, in the simulator. It needs a stall of another shard, since on even links the gap is told before the first event.
