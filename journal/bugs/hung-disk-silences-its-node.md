# A hung disk can silence its node

Status: open.

## How it showed

A model [testing disks](../disk-check.md#what-remains) hung a node's reads while it opened its files, and while its event loop read a table. The node then answered nobody, as if it were paused.
Its shard serves without it. But the status cannot say why it is down, and a peer that reboots meanwhile waits for it or for an operator.

## Cause

Only the event loop answers for the replica. It starts after the log and the store are open, and it reads a table itself if a prefetched record has left the cache.

## Fix

None. A node that has not read its log has nothing to tell a recovering peer. Otherwise a second thread would have to answer for the replica's state, and what that may promise is a new rule of recovery. It was not built.

## Test

`testing/known-bugs/hung-disk-silences-its-node.py` is expected to fail.

## What was not reproduced

The same check saw a hung store let the log fill a small disk for good. On disks of 96 MiB, the next manifest of one replica, and then of two, was made to hang or to fail for 40 s under writes of 32 kB.
One disk had under 1 MiB left. After the failure had ended, or the hung node was restarted, every replica caught up and the shard took writes, in four runs of four.
Such a replica now [discards its store](checkpoints-of-replies-use-up-the-reserve.md).
