# Five replicas have no leader if three are down or slow, and only one or two of those are slow

Status: open.

## How it showed

In the simulator, in a review of [the fix for slow disks](slow-disks-leave-a-shard-without-a-leader.md), of which this is the rest.
Of five replicas, two are down and one takes 2 s for each save, or one is down and two take that long. A majority is up and in touch, and every save ends.
Yet the shard keeps no leader, and refuses reads and writes until a replica is back or a disk is quick again. Nothing is lost. Three replicas are not affected.

## Cause

A leader or candidate waits for slow disks only if no other leader could do without them. Here it cannot tell. The silent replicas may be cut off from it alone,
and then the quick peer that answers it could lead a majority of quick disks. So it gives way after a second or two, and so does the next.

## Fix

None yet. Followers would have to tell their leader which peers they hear.

## Test

`five_replicas_serve_with_one_slow_disk_and_two_dead` and `five_replicas_serve_with_two_slow_disks_and_one_dead`, in `testing/sim/tests/sim/slow_disks.rs`, are expected to fail.

## Attempts that failed

**Waiting whenever the slow peers and the leader are a majority.** That served with two slow disks and one dead replica. But with two hung disks and one broken link, the same replica waited for 10 s,
was a candidate for 10 s, and campaigned again. The three sound replicas, which had served after 3.4 s, never did. A hung disk can stay so for hours, so that was the worse bug.
