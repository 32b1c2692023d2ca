# Restarting one of five while another is down

Status: partly replaced by [one rule for every size of shard](rollback-tolerance.md).

**The problem.** A restarted replica waited for all its peers. So a shard of five, which commits with two replicas down, could
not take a replica back while one was. With one server dead, two restarts stopped it, where the extra replicas were bought for
exactly that case.

**The answer.** Three answers are enough, with two bad disks tolerated as before, *if none of the three is recovering itself*.
All four still do in any state. The price is one more round trip, without a sync, in each election and each recovery of a shard
of five. For three replicas both rules say the same, and nothing changes.

## No fewer will do

- *Two answers.* The replica acked a block with two others. Those may be just the two that are silent.
- *Three answers, one from a peer that is recovering.* A block is held by the replica, that peer and the silent one, and the first
  two have lost their disks. This looks exactly like the same restarts with sound disks and no such block. So one would have to
  promise only one bad disk for five replicas, and I preferred to wait. Hence with one server dead, restart the others in turn,
  and after a power cut replace it.

## Why three do

Call one run of a process a *life*. A disk goes bad only between lives, and counts as bad until its replica has recovered. Call
the peers whose answers a recovery used its *witnesses*. Take any majority that includes the recovering replica. It has two more
members. Three witnesses miss only one peer, and four include only one more bad disk. So either way:

> **(W)** Every majority that includes a recovering replica includes a witness whose disk is not bad.

**1. What a majority has held at one instant is never forgotten.** Say three replicas have all promised ballot *b* at time *t*.
If one of them starts again later, it asks its questions after *t*, and by (W) and induction on the order in which recoveries
end, a witness tells it of *b* or more.

It must be *one instant*. Three promises that were made at different times are not enough: the first promiser may have restarted,
and recovered from three peers that had not heard of *b* yet. That is the hole that an [earlier entry](replacing-a-server.md)
stopped at. So a candidate asks twice, and counts those that answer both times in the same life. When it asked the second time,
they all held *b*. Call such a ballot *established*. Nobody leads under any other.

**2. A life never acks under a ballot that was established before it began.** By 1 its first round hears of that ballot, and its
fence lies above.

**3. A recovered replica has every block that a majority ever acks with its help,** even if the other acks come later. Let the
replica have acked block *x* under *b* in an earlier life, and let *V* be the witness that (W) gives in that majority. *V*'s
answer to the fence comes from one of three lives.

- The life in which it acks *x*. Having promised the fence it can ack under *b* no more, so it had *x* when it answered.
- A later life. Its disk is not bad, so it has kept *x* or has recovered since, and then has *x* by induction.
- An earlier life. Then the life that acks began after *b* was established, against 2.

The replica copies the most recent log among the answers, and that has *x*, as in any election. The same goes for clocks.

**4. Elections are safe.** A block's majority and a later ballot's share a replica. If it acked and promised in one life, it acked
first. If it acked in an earlier life, it had the block by 3. It cannot have acked in a later one, by 1.

**5. Incarnations rise.** A delegate's ids carry its fence's round, so the next recovery must find this fence. It is asked for
twice too, from the same lives, and then 1 applies.

**6. Successors.** The first round is answered in those same lives, so three peers know the successor's generation together, and by 1
for good. Whoever is elected with the promise of one of them hears of it in that promise, and no majority avoids all three. So the
predecessor can ack only under ballots that the first round reported. This replaced the extra round that successors used to make.

## Not chosen

*Crash vectors*, in which every promise lists the latest life that its sender knows of each replica, would save the round trip.
But the vectors must themselves survive restarts, so they would change the disk's format and need this proof all over again.
*A fence far above the ballots seen* fails because nothing bounds how often a lone candidate has tried.

## Evidence

`crates/sim/tests/sim/five.rs` plays one case for each rule, and each fails when its rule is broken.

| Planted bug | What happens |
| --- | --- |
| `RestartTrustsRecoveringPeers` | An acknowledged write reads as missing. |
| `PromisesUnconfirmed` | A replica that lacks a committed block is elected, and the shard never answers again. |
| `FenceUnconfirmed` | Incarnation 7 follows incarnation 22. |

150,000 seeds in which every shard had five replicas passed, and so did 200,000 ordinary ones.

The last play takes twenty restarts and three lost disks, each at the right moment. I found it while writing step 5, and not by testing.
