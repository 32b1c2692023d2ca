# About one planned restart in four delays a request for 70 ms, not 20

Status: open.

## How it showed

In [the check of the promises](../promise-check.md), and then on an idle machine. Clients at another shard's nodes read and wrote one key, while its shard's nodes were restarted or replaced in turn.
In 5 of 24 cases at 3b40752 a request took 68 to 71 ms, and in the others at most 24 ms. At 499dc03 it was 5 of 24 too. No request failed, and the count was right.

## Cause

Not traced. It shows when the leader stops, and when any node starts. The excess matches `retry_us`, so probably a message is dropped in the change of leader, and is sent again only after 50 ms.

## Fix

None.

## Test

`testing/known-bugs/restart-pauses-a-shard-for-70-ms.py` is expected to fail. It showed the bug in 16 runs of 16, after at most 14 of its 150 restarts.

## Cost

None.

## Attempts that failed

None was made.
