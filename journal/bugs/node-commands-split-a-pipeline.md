# Commands about the node split a pipeline, and its later writes are refused

Status: open. Found by a model testing the fixes to sessions. 0.2.0 does not have it.

## How it showed

With `PUBSUB`, `INFO` or `CLIENT` between each two of 1,000 pipelined writes, about half of the writes got `REFUSED` on an idle cluster. No answer was false.

## Cause

Such a command [waits for its turn](commands-use-state-before-their-turn.md), so each write takes a round. One without a token [is refused after 2 s](late-write-lands-by-default.md).

## Fix

None yet. Both changes are kept, since they cure wrong answers and a loss. The command could be answered at the front of the pipeline without ending a shared transaction.

## Test

`testing/known-bugs/node-commands-split-a-pipeline.py`, which is expected to fail.
