# Restarting while a peer is dead

**Problem.** A replica that starts waited for all its peers, because its own disk may be an old copy. With one server dead, a restart of
another stopped the shard until an operator acted, although two intact replicas were up. Five replicas had the same trouble after a power
cut with one machine missing.

The dead peer matters only because it may have formed a quorum with the disk that is old. So the others must stop forming quorums with it,
and both must have written that down. Kafka's in-sync replicas and Cheap Paxos do the same.

## Where the set of members lives

| Option | Verdict |
| --- | --- |
| An entry in the log, as in Raft | The log is opaque to the code that recovers, so the set would also need a place in checkpoints and snapshots. Other shards count acks themselves, and would have to know it. |
| A promise that each replica makes for itself | It is rolled back with the disk that made it. |
| **A field of the ballot** | Chosen. Every log position names its ballot, so it is in snapshots already. Other shards need not know, since an excluded replica does not ack. |

The cost is one election by the same leader for each change. The rules and their proof open
[`membership.rs`](../crates/protocol/src/group/membership.rs).

## Three versions that were wrong

- *Count a replica as excluded once the ballot is promised.* The leader may get no further, and the "excluded" replica then commits with
  the other one. It counts only when the ballot's first block is committed (`ExcludedOnPromise`).
- *Keep one set, with the ballot at which it last changed.* Among five, a replica that has missed a readmission carries its stale set into
  a later ballot, and wins the comparison. So the disk keeps, for each replica, the last ballot that included it.
- *Let an excluded replica stand for election, without counting itself.* A peer can promise it, restart from an old disk without hearing
  it, and forget. So it does not stand.

All three were found on paper. The first has a planted bug, as do the rules that an excluded replica neither acks nor elects, and that a
readmission is saved. Each is caught by a play in which an acknowledged write is lost.

## Choices

- **Seven seconds.** Longer than the pauses that we design for (5 s), so that those cost no further elections, and short enough to be done
  within 10 s of a leader's death.
- **Readmit at the first answer**, not when it has caught up. A replica that is far behind is no danger to Paxos, and being a member is what
  lets it stand in for the next that fails.
- **A cold start waits a second for the excluded replica.** If no peer is running, only disks say that it is out. It is not needed with one
  bad disk, but with two old ones it gives a live replica the chance to contradict them.
- **One empty disk needs a peer that runs.** A whole disk that has just started could be old, so beside an empty one it is not enough.
- **Every recovery now confirms its fence**, as only those among five did, since now a peer of three can also restart without hearing us.
  That is one more round trip at a start.

We meant to remove the older rule for five replicas (three running peers will do), which exclusion nearly covers. It stays, because without
it a restart in the first seven seconds of an outage would wait, and a second one would stop the shard.

## The failover is part of the silence

`skein check` once failed on a machine with a load average of 50. A leader was paused, the failover took 3.3 s, and the successor began its
seven seconds only when it was elected. So the other two, restarted after 10 s, waited for a peer that was not yet excluded.

The ballots show that the first campaign won, so no candidate timed out. The successor still reported a leader about 1.7 s into the pause. That fits
the rule that a follower on a stalling machine waits up to 1.2 s longer, by a clock that leaves out its stalls. The rest went on the canvass and two saves in
a row, which the logs do not tell apart.

| Option | Verdict |
| --- | --- |
| Count from the last append, whatever happened since | A follower that was cut off for long would exclude its leader at the first short pause. |
| Exclude sooner | Pauses of 5 s would cost elections, and a slower failover would use up the gain. |
| **Count while waiting for a heartbeat, and while a candidate** | Chosen. No message changes. |

A follower that is cut off thus blames its leader for one election timeout, until it hears from any leader again. Time spent canvassing, or waiting for a candidate
that then loses, is still not counted, and comes out of the 3 s of slack. So does the election that excludes. Test: `a_leaders_silence_counts_during_the_failover`.

## The price

While a replica is excluded it cannot stand in for another. If it was only cut off, and one of the other two dies before it is heard again,
the shard waits for that one or for `skein replace`. Before, it would have gone on. No design avoids this: the dead one's disk says that
the excluded replica is in no quorum.

And a restart within the first seven seconds of a peer's death still waits for that peer.
