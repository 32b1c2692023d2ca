# A leader that handed over did not tell all the nodes that waited for it

Status: fixed. A model that read the code noticed that parts which waited for a stream's readers were missing from `unanswered_delegates`. That wait [is gone](../promises-instead-of-cures.md), but three other kinds of held work had the same fault.

## How it showed

In the simulator, a client of a third shard was blocked in `BLPOP`, or had subscribed, when its shard changed leaders by plan. It had not heard of a push or a message 30 message delays later. Its node asks again only every second, or twice a second for a subscriber.

## Cause

A leader that steps down tells the nodes whose requests it drops, so that they need no timeout to find its successor. The list had reads, throttled requests and unannounced outcomes.
It lacked the writes that wait for the end of a script's turn, the scripts in line, blocked clients, and subscribers' polls.

## Fix

The list has those too. That costs a handover one pass over the waiters, and a message to each such node.

## Tests

`idle_listeners.rs` in the simulator, and `a_write_that_waits_for_the_end_of_a_turn_follows_a_transfer_of_leadership`. The mutants are in `held_work.toml`.
