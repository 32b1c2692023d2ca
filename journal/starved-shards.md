# A shard whose machines are all starved

Status: current.

**Problem.** [On 180 two-core servers](where-the-time-goes.md), 149 bookings went unanswered after a zone was lost, and 3 after a kill.

## The questions for many machines

One machine has no tunnels, and the simulator's packets do not get cheaper as they queue. The smallest cluster with many partners for each leader, and the target's load on each shard, has 24 shards.

1. With a zone lost, and both remaining machines of some shards starved, do the new rules shorten those shards' waits?
2. Are bystanders slower after a kill, a pause or a resume than before it?
3. Does a transfer away from a slow machine pay? A coin decides whether each one that is due is made.
4. What do fewer bare acks, one thread, or a higher priority save at the busiest leader?
