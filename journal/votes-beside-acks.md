# When does a shard vote?

Status: current.

**Problem.** Delivery is not what a client waits for. It waits for the outcome, and each shard can certify only its own
part, so verdicts must be exchanged.

## Options

Counted in message delays from the multicast to the outcome at the delegate. Only the last was built.

| Design | δ | Why not |
| --- | --- | --- |
| Deliver, certify, then send votes (P-Store) | 4 | Keys stay held for one more delay, too. |
| Log each vote before sending it (two-phase commit over Paxos) | 6 or more | A second sync in a row. |
| No votes for a transaction that only writes | 3 | Wrong, see below. |
| **Vote as soon as all proposals are in, beside the acks** | **3** | |

A leader has every proposal after 2δ, so it knows the stamp that will *probably* be final. It certifies for that stamp
at once. The vote counts only beside the acks that make that same stamp final, under the voter's ballot. If a new
leader elsewhere changes the stamp, it votes again.

Votes are not logged, and need not be. A vote that counts rests on proposals and clocks that a majority holds, so any
later leader delivers the same transactions before this one, and certifying is a pure function. Every replica checks
this: it certifies each delivery again, and stops if its verdict differs.

## Why even blind writes vote

Multicast order has no cycles, but it is not real-time order. A transaction can finish at one shard, and one that
starts afterwards can still be ordered before it through a chain of others that are slow to reach a third shard. With
votes there is a moment, that of the last vote, at which a transaction holds all its keys, and it lies between request
and answer. Since the votes cost no extra delay, there was nothing to gain from an exception.

## What it costs

A shard can be committed to a transaction before it knows the outcome. So reads must wait for writers that have a vote
out ([reads.md](reads.md)), and a transaction that has been voted on cannot be abandoned ([convoys.md](convoys.md)).
