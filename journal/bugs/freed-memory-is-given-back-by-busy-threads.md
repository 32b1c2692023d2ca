# Freed memory was given back by whichever thread was busy

Status: fixed.

## How it showed

About a minute after their start, many nodes under load had a turn of 60 ms at once, which made [a burst of slow bookings](../bursts.md).
Under `strace`, an applier gave 111 MB back to the system then, and the thread that exists for that purpose never did.

## Cause

mimalloc ignores a call to collect from a thread that it has never served. The magazines in front of it could serve all of that thread's small allocations.
The thread then did nothing, neither every 30 s nor above the ceiling, and the allocator's own deadline of 60 s came first.

## Fix

The thread makes itself known to the allocator, whose own deadline is now weeks away. It gives memory back above the ceiling, and after 30 s in which the node has used less than a tenth of a core.

## Test

`a_thread_that_only_the_magazines_have_served_can_give_memory_back`, in `cli/src/allocator.rs`. That a busy node gives nothing back, and an idle one does, was seen once under `strace`. No test checks it.

## Cost

A node that is never quiet keeps what it has freed, up to twice its `memory` and 512 MiB.
