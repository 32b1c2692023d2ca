# A node whose store hung kept the clients that it had refused

Status: fixed. Found by a model testing replacements. No release has it.

## How it showed

A follower's store was frozen, and its log was not. It failed `/health`, but no longer disconnected a client after `REFUSED`, as the manual had promised for a node that is not ready.

## Cause

[The fix for lagging stores](cold-overload-leaves-bookings-unanswered.md) stopped counting any wait for a store to apply or save, however long.

## Fix

A follower hangs up if its store has had work and finished neither a block nor a checkpoint for 10 s, the time after which a slow log counts as hung too. A leader whose store hangs gives way, and is then such a follower.

If the leader's store is no better, the client would gain nothing elsewhere. No message says how that store is doing, but a leader logs a second block only once it has applied all that it inherited. So the follower also waits to see such a block.

## Test

`cold_stores::a_node_hangs_up_once_its_store_alone_has_hung_for_long` and `no_node_hangs_up_while_a_new_leaders_store_hangs_too`, with the mutants `HungStoreKeepsItsClients` and `HungStoresSendClientsInCircles`.

## Cost

The node hangs up 10 s after its store has stopped, where 0.2.0 took 3 s, and not before its leader's first write. If all stores hang under a leader that has served, the followers hang up in vain.

## Attempts that failed

None was built. The 10 s alone would have closed the connections of a shard that waits for all its stores after an election.
