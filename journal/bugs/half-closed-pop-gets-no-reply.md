# A half-closed client gets no reply to a blocking pop

Status: open. Found by a model testing the fixes to blocking commands. 0.2.0 does not have it.

## How it showed

`echo BLPOP q 1 | nc -N` got no byte, although the list had elements. Nothing was taken, but the client cannot know that.

## Cause

[A client that has closed takes nothing](closed-waiter-takes-a-later-job.md), and a half close looks the same. The node drops the command as it would a waiting one.

## Fix

None yet. It should answer `REFUSED`. The change is kept, since the old bug lost jobs.

## Test

`testing/known-bugs/half-closed-pop-gets-no-reply.py`, which is expected to fail.
