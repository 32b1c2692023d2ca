# A block that reads back two lifetimes of 1.5 s is refused for ever

Status: open. Found by the simulator, and reproduced by a model.

## How it showed

`SET … PX 1500` and `TTL` on each of two shards, in one block, get `REFUSED` on a healthy cluster, however often they are sent.

## Cause

Each `TTL` falls from 2 to 1 a millisecond after every attempt, so [no shard can prove its answer](ttls-of-several-shards-can-be-refused.md).

## Fix

None has been tried. A request that can never succeed should at least get an error that invites no retry.

## Test

`testing/known-bugs/block-cannot-read-back-its-ttls.py`, which is expected to fail.
