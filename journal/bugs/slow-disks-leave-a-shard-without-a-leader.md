# A shard whose disks all take over a second to save has no leader

Status: open.

## How it showed

In [the check of the promises](../promise-check.md), the machine's one disk was overloaded, and every node's syncs took about 1.3 s. The shards kept no leader until that passed, and refused reads and writes.
All replicas were up and in touch, and every save ended. `skein status` showed the time of the syncs, but its advice was to check the network.

With a delay on each of a shard's three disks, it serves at 0.9 s for a save, and not at 1.05 s. About a second after the disks are fast again, it serves. Nothing is lost. 499dc03 behaves alike.

## Cause

A save that has taken a second counts as hung (`log_hangs` in `crates/protocol/src/group/health.rs`). A leader steps down once a majority has not answered through its disks for that long (`tick_leader`),
even if nobody could take over. A candidate gives up once its own save has taken that long (`tick_candidate`). So the same follows if only a majority of the disks are that slow.

## Fix

None. The limit would have to grow with the saves that do end, as the time for a round of recovery does. But the same second bounds how soon a shard without a majority refuses requests.

## Test

`testing/known-bugs/slow-disks-leave-a-shard-without-a-leader.py`, which is expected to fail.

## Cost

None.

## Attempts that failed

None.
