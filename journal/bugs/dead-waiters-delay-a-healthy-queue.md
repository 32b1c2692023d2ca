# The waiters of a failed shard delay a healthy shard's queue

Status: open, for nodes that fall silent. It is fixed for those whose links close. Found by a model testing clients.

## How it showed

One worker waited at each node of a shard, which was then killed. A job on another shard reached the next worker after 750 ms.

## Cause

An element wakes one waiter, and the leader gives that one's node 250 ms to say what came of it.

## Fix

A node whose link has closed gets no such time, until it names a waiter again. A paused or cut-off node still costs 250 ms, once for each key, and only until its waiters are forgotten after 3 to 6 s.

A shorter wait was not built. A node says nothing until its pop has ended, so a slow commit would pass for silence, and waiters would be served out of order. Nodes would first have to acknowledge wake-ups, which needs a level.

## Test

`testing/sim/tests/sim/blocking.rs`: `the_waiters_of_a_killed_shard_hold_up_nobody`, with the mutant `LostNodesGetPatience`. `the_waiters_of_a_silent_shard_hold_up_nobody` is expected to fail.

## Cost

A waiter that is woken within a second of its node's reconnection can lose its place in line.
