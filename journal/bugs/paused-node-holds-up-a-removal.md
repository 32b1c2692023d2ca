# A paused node held up `skein remove-shard` for a minute

Status: fixed. A model testing the tools found it.

## How it showed

With one node of the leaving shard paused, the last step took 63 s.

## Cause

Before it copies the shard's changes to their heirs, the command asked each replica of both shards in turn whether it is up, with the 60 s that a large file may need.

## Fix

It asks all at once, and waits 3 s for those that are slower than the first.

## Test

`operations::removing_a_shard_does_not_wait_for_paused_nodes`.

## Cost

A replica that is that much slower gets no copy, like one that is down.
