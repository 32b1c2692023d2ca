# The waiters of a failed shard delay a healthy shard's queue

Status: fixed. Found by a model testing clients.

## How it showed

One worker waited at each node of a shard, which was then killed. A job on another shard reached the next worker after 750 ms.

## Cause

An element wakes one waiter, and the leader gives that one's node 250 ms to say what came of it.

## Fix

A node whose link has closed gets no such time, until it names a waiter again.

A node says nothing until its pop has ended, so a shorter wait would take a slow commit for silence. The leader therefore [pings](../../crates/protocol/src/delivery/probing.rs) the nodes of a woken waiter's shard, which every release answers at once.
The waiters of one that has not answered within 35 ms and its round trip are passed over until it does, and keep their places. All other nodes are pinged then, so any number of silent ones cost that time twice at most.

## Test

`testing/sim/tests/sim/blocking.rs`: `the_waiters_of_a_killed_shard_hold_up_nobody`, `the_waiters_of_a_silent_shard_hold_up_nobody` and `the_waiters_of_a_node_that_stalls_keep_their_places`, each with a mutant.

## Cost

A waiter that is woken within a second of its node's reconnection can lose its place in line. One whose node stalls for over 35 ms can be overtaken meanwhile.
While it wakes waiters, a leader has up to one ping in flight to each node with waiters.
