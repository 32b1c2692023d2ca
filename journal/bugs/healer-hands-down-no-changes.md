# Healing all servers of a shard lost its recent changes

Status: fixed. The model that [fixed this for `skein replace`](replacements-lose-recent-changes.md) had listed it, and another staged it. 0.2.0 has it too.

## How it showed

A feed was stopped, and the three servers of a shard were killed and healed in turn. Its cursor was then refused, although a majority had been up throughout.

## Cause

A successor records changes only from its snapshot on, and only `skein replace` copied it the earlier ones.

## Fix

The healer makes the same copy once a successor is active, on a thread of its own. It repeats that after a failure, and when more peers are active than before.
It keeps no state, so it does this for every successor that it has seen claimed, or that is younger than `keep_changes`. A repeated copy now leaves out what the successor has of removed shards' logs too.

## Test

`feed::replaced::a_cursor_outlasts_the_healing_of_every_server`.

## Cost

A healer that starts reads the change log of each recent successor once.

Nothing copies to a node that an operator starts on an empty folder under its old id. If all of a shard's do that within `keep_changes`, older cursors are refused.

## A wrong guess

Two entries and the manual said that replacing a shard's only replica loses its changes, or its readers. A copy to the learner was built for that. Its test showed that `skein replace` refuses such a shard, so it was dropped.
`a_shards_only_replica_is_not_replaced` keeps that so.
