# Serving with a majority

Status: partly replaced by [counting every replica](counting-every-replica.md).

**Since this was written,** exclusion, answers from memory, the electorate and the exception for when all have answered were [removed](counting-every-replica.md). The inequality and its proof stand,
with every replica a member.

**Problem.** A new operator ran the manual's drills, and found five cases in which a majority was up and the shard waited: two of three replicas back
from a power cut; four of five; a restart within 7 s of a peer's death; an excluded replica that returns after a second one has died; and two restarts with
only the link between them broken. Raft serves in all five. We waited because every restarted disk might be an old copy. The only ways out were `replace`, and a command that accepts the loss of data.

Recovery had grown one rule for each case that we had met: all peers answer; or all but the [excluded](exclusion.md) ones; or [three that run](five-replicas.md); and, as a second test, either most disks are
complete or few members are in doubt. They turned out to be one inequality, with the number of old disks fixed at the most that a shard could bear. The setting is that number.

## The rule

A restarting replica sorts the members of its shard, itself included, by what it hears from them.

| Kind | It may have forgotten something |
| --- | --- |
| Silent | We cannot tell what it knows, so it counts as if it had |
| Lost: its disk is empty, was damaged, or has another origin | Yes |
| Unverified: it has restarted with a complete disk, and has not recovered yet | If its disk was rolled back. At most *r* were, where *r* is `rollback_tolerance` |
| Recovered | No |

It goes on when a majority of the shard, all members, have saved its fence, and

> silent + lost + min(*r*, unverified) < majority

or when no member is silent and a majority of the disks are complete. The second case has nobody left to wait for, and rests on the old promise that lost and old disks together are a minority.

With *r* = 1 of three and *r* = 2 of five this is the old behaviour, but for one gain: a silent member and an excluded one can now be combined. With *r* = 0 and no lost disk it asks for a majority, as Raft does.

## Why it is safe

The proof is that of [five replicas](five-replicas.md#why-three-do), from a slightly stronger start. A disk is *bad* from when it is lost or rolled back until its replica has recovered. The *respondents* of a
round are the restarting replica R and the peers whose answers it counts. The inequality says:

> **(W)** Every majority of the members has a respondent whose disk is not bad.

(W) used to speak only of majorities that include R. Now R's own disk may be the sound one.

1. **What a majority has held at one instant is never forgotten.** Any later recovery hears one of them whose disk is not bad. That one has saved it, or has recovered since and so has it by induction.
2. **A process never acks under a ballot that a majority held before it started.** By 1 its first round hears of that ballot, and its fence lies above.
3. **A recovered replica has every block that a majority ever acks with its help**, even if the other acks come later, and even if only another shard or a delegate counts them. Take the sound respondent in that majority. If it is R, then R has the block
   on its disk. Otherwise it has promised the fence before it answered, so it has acked all that it ever will under the old ballot, and R copies a log at least as recent. Nothing here depends on who counts the acks, which is why
   learners on other shards need to know neither the setting nor the members. The same goes for clocks.
4. **Elections are safe**, as before. A candidate of five asks twice so that 1 applies to its ballot. Among three, one promise and the candidate are a majority at the instant of the promise.
5. **Incarnations rise.** A majority of members held the fence when the third round began, so the next recovery finds it by 1. That is why a majority must answer even at *r* = 0, where R's own disk would otherwise do.
6. **Successors.** A new server's disk is lost, so its sound respondents are peers, and those who know its epoch are a majority without it (or all its fellow members: [the known limit](epochs.md#what-it-does-not-cover)). So `replace` is safe at every setting.

Four things would have been wrong had we only changed the count.

- **The respondents must shrink from round to round.** Any peer that answered the first round used to count in the later ones. Two sets of three among four peers overlap enough. But at *r* = 0, two peers could promise the fence and two *others* confirm it, and no majority would
  have held it at one instant. Now only those who answered a round count in the next.
- **Answers from memory.** A peer whose log hangs answers without saving the fence and R's epoch. If it then crashes, it "recovers like one whose disk is old", which at *r* = 0 nobody allows for. With the replaced server still running, the two could form a
  majority. So at *r* = 0 a replica gives no such answer. It is needed only to reach peers beyond a majority anyway.
- **Exclusion must be off at *r* = 0.** An excluded replica cannot stand in for another, so Raft's availability and exclusion cannot both be had. The price is that at *r* = 0 a lost disk beside a dead peer waits for that peer, as in Raft, where at *r* = 1 it recovers from the one that runs.
- **Answers come at different instants.** All rounds are answered by the same processes, so (W) holds for the second and third: count the bad disks when the second begins. But among five, the *first* round could hear a bad disk V, and later, after V has recovered, another. R's fence could then be too low. It matters only if R's disk is
  bad too. But then V recovered while two disks were bad, so it had every member but R promise *its* fence, which does the work of R's. The old proof had this gap as well.
  That does not keep incarnations rising, so R now [repeats the first round](bugs/old-disks-in-turn-repeat-a-fence.md).

## Changing the setting

Each replica uses its own value, for its own recovery, and for whether it excludes peers while it leads. Excluding and readmitting are safe whoever does them.
So any mix of values is safe, and a shard tolerates the smallest that any of its replicas was started with. There is nothing to refuse but a value above the minority.

That argument had a hole, which a review found by reading. At 1 a replica whose log hangs promises a fence from memory. If it then restarts at 0, its disk is behind and nobody allows for that. With a replaced server still running,
a commit could be lost. So the disk now records that its replica may answer from memory, and a recovery that meets such a disk, not yet recovered, uses a tolerance of 1. The test shows that wait; the loss itself was not reproduced.

One leftover: an exclusion from before a change to 0 is lifted by the next leader, which the old members must still elect.

## The operator's statement

`skein confirm-not-restored` tells each process that is up that its disk is no copy. Such a process is *confirmed*, says so in its answers, and no longer counts as unverified. The statement is about one start of one process, so it is kept in memory,
and is gone after the next restart. It is [taken only](bugs/confirm-then-clone-loses-write.md) by a process that would hear of a later clone, and lapses if it does. There is no new origin, and the absent replica later restarts as any other.

That settles four of the five cases. In the fifth, the replicas that are up are no majority of the *members*. So the command also names them as the **electorate** of the next election, in place of the members. That is ordinary Paxos among disks that have forgotten nothing.
The absent replicas do not vote, or one could promise an excluded candidate, be rolled back, and recover from a peer that never heard of it.

What it costs is unavoidable. The absent replica A still believes that X is excluded. Suppose the third, B, commits with X and is then rolled back, while X is down and A is back. A and B see exactly what they would see had the command never been run, and there they must serve. So A counts as the shard's bad disk until it has rejoined, and the command says so.

For the same reason a confirmed disk is trusted only in a count of *all* replicas, and never together with an exclusion. Otherwise a second true statement, about A and an empty B, would lose what B and X had committed.

| Option | Why not |
| --- | --- |
| Save the statement | It would be rolled back with the disk, or outlive the start that it was about. |
| Let it set *r* to 0 on each replica | Then one replica's statement would cover peers that started after it. |
| Reuse unsafe recovery without the warning | It gives a new origin, so the absent replica could never rejoin. |
| Relay answers through a third replica, for the broken link | It would need the epochs of three parties in one message. The command covers the case, and so does *r* = 0. |

## Slack

A replica that could go on only by relying on *r* first gives its silent peers a second to answer, as a cold start always did for an excluded one. So even at *r* = 0, an old disk does no harm while its peers are up.

## Noticing a rollback

Each replica saves, with whatever else it saves, how far it knows each peer to have acked the committed log. The leader knows that from acks, and followers from the index that every replica holds, which appends carried already. A restarted replica whose own log
never reached what a peer remembers has lost blocks. It warns, counts that, and from then on counts its own disk as old, whatever the setting or the operator says.

| Evidence | Why not |
| --- | --- |
| A peer knows a higher epoch | It misses every copy that was taken since the last start, which is the usual snapshot. |
| The log is shorter than a peer's | So is that of every replica that lags. |
| A counter of saves in every ack | It is on the commit path, and goes to other shards. |

The comparison is with the furthest that the log has ever reached, because a [discarded](discarding.md) store shortens it legally. It is not used for safety: while one replica is down, only the leader has evidence.

If *all* disks of a shard are rolled back, only other shards can tell. Their learners know how far a majority had acked, and every later leader's first block must lie beyond that. So they compare, whenever they hear of a higher ballot. This knowledge is in memory, so a node that has restarted since has none.

## What is not covered

A true statement could lose a commit, because of answers from memory. That is [mended](bugs/confirm-loses-write-after-hung-disk.md).

Rot in the very last save before a crash [looks like a torn write](log-on-disk.md), and so is a rollback of one save. At *r* = 0, or after the statement, it can lose a commit if the other replica that has it is away. Treating every torn write as a possible rollback would make *r* = 0 wait after the power cuts that it is meant for. Checksums in each sector have [since ended this](bugs/limits-of-recovery-staged-again.md).

## Evidence

A unit test in `census.rs` compares the inequality with a search over all quorums and all choices of old disks, for every mix of answers and exclusions. It finds no missed quorum, and no wait that a quorum does not explain.

`testing/sim/tests/sim/tolerance.rs` commits a write on a bare majority and cuts the power, at each of the five settings. With as many old disks as promised the write survives. With one more it is lost, at every setting. Ten new mutants each break one rule, and
the seeds also catch the one that allows for an old disk too few. The shrinking of the respondents has no mutant of its own: epochs make a recovery notice the same restarts, as they [did for the second asking](epochs.md#evidence).

Each seed now draws a tolerance, and rolls back as many disks as that allows. An operator changes the setting and confirms disks. A report of a rollback on a sound disk, or of lost commits, fails the seed. 150,000 seeds passed with the first version, and 3,000 with the real storage. So did 30,000
from a build with mostly five replicas and about three times the faults, all of the kinds that matter here. In those, 4,029 recoveries rested on a confirmation, and 611 elections on an electorate.

Every cell of the manual's table runs on real processes, and one column under audited load. All cells passed once under that load too.

## What the tests found

- **Slow disks made a recovery start over for ever.** A round with a fence was given one second, but an answer waits for two saves, each of which may take almost that. Every new attempt raised a new fence, which ended the peers' election. The old code had
  the same limit. It showed when idle heartbeats shifted the timing of an older test. A round now gets as long as a candidate does.
- **An idle leader excluded a replica that answered every heartbeat**, if that could not ack yet and the heartbeats were further apart than the time to exclude. Real timers are nowhere near that, but the simulator's are. Silence is now counted only while an append is unanswered.
- **One storage seed killed a peer before a damaged replica had been readmitted**, and then expected the shard to serve. That is the fifth case above, in which it must wait. The scenario meant to wait for the replica to count again, and now does.

I had expected to find safety bugs in the sweeps, and found none. The four that the change would have had were found while writing the proof.

On the final code, a million fresh plain seeds and 200,000 with real storage passed. On six machines, twelve true power losses under 8,000 bookings a second, all six at once among them, left the audit clean; that was just before `answers_from_memory`.
