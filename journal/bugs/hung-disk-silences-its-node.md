# A hung disk could silence its node

Status: fixed.

## How it showed

A model [testing disks](../disk-check.md#what-remains) hung a node's reads while it opened its files, and while its event loop read a table. The node then answered nobody, as if it were paused.
Its shard served without it, but its clients waited for ever, and the status could not say why it was down.

## Cause

Only the event loop answered. It starts after the log and the store are open, though the ports listen before. And it read a table itself if a prefetched record had left the cache.

## Fix

The event loop [no longer waits for tables](cold-overload-leaves-bookings-unanswered.md). A fetch that hangs counts as a stalled store, as a prefetch does.

A node that has been opening its data for 5 s logs that, says so in answer to `/status`, and gives each client `REFUSED` and hangs up.

It still tells its peers nothing, so one that reboots meanwhile waits for it or for an operator. That has no fix: a node that has not read its log cannot know what it has promised or acked.

## Test

`a_node_whose_disk_hangs_at_its_start_says_so` and `cold_reads_never_stall_an_event_loop`, in `cold_overload`. The first replaces a script that was expected to fail.

## Cost

The clients of a sound node that takes over 5 s to open its store are refused meanwhile, where they used to wait.

## What was not reproduced

The same check saw a hung store let the log fill a small disk for good. On disks of 96 MiB, the next manifest of one replica, and then of two, was made to hang or to fail for 40 s under writes of 32 kB.
One disk had under 1 MiB left. After the failure had ended, or the hung node was restarted, every replica caught up and the shard took writes, in four runs of four.
Such a replica now [discards its store](checkpoints-of-replies-use-up-the-reserve.md).
