# A shard that had missed a move never heard of it

Status: fixed. A model testing moves found it, 6 times of 6. 0.2.0 has it too.

## How it showed

Shard 2 was down or cut off while a slot moved from shard 0 to shard 1. Long after it was back, shard 0 failed. The nodes of shard 2 then refused the slot's keys for as long as shard 0 was down, although shard 1 was healthy.

## Cause

The gossip sent the news of a move once. Only the former owner corrected a node that had missed it, and only when a request needed that slot. A shard that restarts before it has logged the news is in the same state.

## Fix

A node repeats the news each second to every neighbour that has not shown that it has it, and again once its link to that neighbour has broken. A reminder is ordinary gossip that names no leaders, so 0.2.0 answers it too, and it needs no level.

Gossip at all times would be simpler, but [a shard would then hear from others for no reason](../slot-map-gossip.md).

## Cost

Once slots have moved, each neighbour of a node that is down tries to send it one message a second. Nothing changes on a booking's path.

## Test

`missed_moves` in the simulator, with three mutants. The reminders let the mutant `WaitersStayAtTheFormerOwner` survive, so its test now also cuts the gossip's links to the waiter's shard.
