# One rule for replacing a script's run

## The problem

Five places accepted a later run of a script, each by a rule of its own: a leader's run for its own client, for one shard, as a decider, and for a share of a batch, and the two revisions that need no run. Each compared only what its author had thought of. So [a revision lost a count](bugs/revised-part-loses-its-count.md) by three routes, of which only one asked whether the part may be revised.

## The choice

[`may_replace`](../crates/protocol/src/replacing.rs) takes every shard's earlier part, with what rests on it, and the whole later run.

| What rests on the part | The new one |
| --- | --- |
| Nothing, for it is not sent | Stays a write, and reads `TIME` only if the request has a limit for that |
| This leader's turn | Is free. The leader then asks its lock table for further keys. |
| This leader's locks, ahead of a vote | Uses the same keys in the same way |
| A vote that may be cast at any time | Is the same |
| A verdict that counts | Fits that verdict, and becomes a revision |

For all of them the run may reach no further shard, and must keep the spans that were sent. `Revisions` has no constructor outside that module, and both that it has there ask the same question of the part and its request.

## What lost

- **One comparison for all cases** would be the strictest, and a hot sale could then not even draw another seat.
- **Moving `keys_to_take` there too.** It compares no runs. It asks the lock table, the slots and the watches about the present.
- **A hash of the steps in each vote,** for the decider to compare with its copy. It needs a level and bytes in every vote, and a shard that writes counts into its steps would never match. A leader now [holds](bugs/failover-skips-half-a-sale.md) what it would have caught.

## Cost

A decider decodes the other parts at each run, where it used to encode the new ones for a comparison. A share copies each member's steps once more.
