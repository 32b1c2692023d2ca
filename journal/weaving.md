# Weave Skeen's algorithm into Paxos, or stack it on top?

Status: current.

**Problem.** Skeen's algorithm orders a message among its destinations alone: each proposes a stamp, and the largest
wins. It assumes destinations that never fail. Ours are Paxos groups, and a booking has 50 ms for two trips to the
database, so the way the two are joined decides the latency.

## Options

The figures are message delays (δ) from the multicast to delivery at the leaders. Only the chosen design was built;
the others are counted from their message patterns, as in Gotsman, Lefort and Chockler's comparison (DSN 2019).

| Design | No conflict | Two conflict | Log syncs in a row |
| --- | --- | --- | --- |
| Stacked: agree on the proposal, exchange proposals, agree on the final stamp | 6 | 12 | 2 |
| Stacked, with the second agreement begun speculatively (FastCast) | 4 | 8 | 2, overlapping |
| **Woven**: the Paxos accept *is* the proposal, and the ack carries the clock | **3** | **5** | **1** |
| A sequencer for the whole cluster | 3 to 4 | 3 to 4 | 1 or 2 |

A sequencer is as quick, but every booking passes through it, and when it stalls they all do.

## Why weaving works

The second agreement of the stacked design has one purpose: that no later leader proposes below a stamp that somebody
has acted on. That takes no log entry. It takes only a majority whose saved *clock* has passed the stamp, and a new
leader that starts above the clocks of those who elect it. So the clock rides on the ack that Paxos sends anyway.

The price is that Paxos cannot be a library behind a `propose()` call: acks must reach nodes outside the group. We
keep that leak to two notions, a replicated clock and a list of *listeners*. The group still sees only opaque blocks.

## Measured

The simulator's transcripts count exactly 3δ, and at most 5δ for two that conflict. [baseline.md](baseline.md) has the same on
real processes.

## Choices inside the group

- **The log's unit is a block**, all the entries of one round. Indexes, acks and memory are per block, so a follower's
  acking thread does no work per transaction.
- **Followers pull what they missed.** The leader pushes each block once and keeps no cursor for anybody. The same
  `Fetch` serves a follower with a gap and a replica that is recovering, and the one that lags sets the pace.
- **Recovery fences first and copies afterwards.** The first plan was to copy the snapshot before the fence, so that
  the shard would not stand still. That is needed only if a peer hands over its log together with its promise. Ours
  hand over just the *position* of their log, elect a leader above the fence and carry on; the recovering replica then
  pulls until its log is at least that recent. One phase disappeared.
- **A save carries the messages that depend on it**, and the replica gets them back only from `Save::done`. No order
  of calls in a host can send an ack early.
