# A guarded block fills Lettuce's bounded queue

Status: open. A model found it while testing [the fix for Lettuce's replay](lettuce-replays-behind-its-guard.md), which causes it.

## How it showed

Lettuce 7.2 with `requestQueueSize(100)` sent `MULTI`, `ONCE`, 150 commands at 2 ms apart, and `EXEC`. That works on 0.4.0. Now it throws "Internal stack size exceeded".

## Cause

Lettuce gets no `QUEUED` between a guard and the block's end, so the whole block stays in its queue. The default queue has no bound.

## What is left

The server cannot see the bound, nor whether Lettuce would replay. Undoing the fix would let half of a block run again, which is worse. Make the queue longer than any block. With `autoReconnect(false)`, another `libraryName` also brings the replies back.

## Test

None, since it takes Lettuce itself.
