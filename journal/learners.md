# Replacing a server that is alive

Status: current, but for the rules on exclusion, which was [removed](counting-every-replica.md).

**The problem.** [`skein replace`](replacing-a-server.md) gave the successor the replica's place as soon as it started, with an empty disk. For a dead server that is right. For a healthy one it threw away a good copy first, and
ran on two replicas until the new one had copied everything. An operator who killed the leader meanwhile found the shard stopped, and the old server's intact folder refused.

## What was weighed

Only the last was built.

| Way | Why not |
| --- | --- |
| A fourth member, then a change of membership in the log, as in Raft | Acks are counted by other shards and by delegates, which would all need to know each ballot's members. |
| Copy first, then take the place by an ordinary recovery | It shrinks the window from minutes to milliseconds, and leaves it open. A recovery of three needs both peers, and by then the old server is shut out. A leader that dies in the window stops the shard until it is back. The mutant `PredecessorNeverCounts` is this design, and fails the test that kills the leader at each message delay. |
| Move the process: the old server stops, and hands over its hard state and log | The new one must still shut out any later process of the old server, and needs a fresh incarnation. That is the recovery again, written twice. |
| A learner that promotes itself when it has caught up | Then a cancel must reach the learner, which may be down and come back. If only the operator promotes, a cancel is an edit of one file. |
| A learner that copies from the leader | The leader would need to know of it, across failovers, and two servers would share one id on every link. |
| **A learner that talks only to the old server, and an ordinary recovery in which the old server answers too** | Chosen. One new message, one new field in an answer, and no change to ballots, quorums or the commit path. |

The learner keeps only committed blocks, so nothing that it holds is ever overwritten, and its disk is not marked complete. To the recovery it is an empty disk that happens to have little left to copy. That is why a learner whose
predecessor has died needs no rule of its own.

## Why the old server's answer may count

A recovery is safe if [every quorum has a respondent that has forgotten nothing](rollback-tolerance.md). The old server P *retires* at the successor's first question: it stops voting, and saves that with the fence. It has been running,
so it knows all that it has acked and promised, and it will add nothing. So P and one running peer B are a majority of three, and the leader A is not needed.

My first version stopped there, and was wrong in two ways. Both were found by reasoning before any test ran, and each now has a directed test and a mutant.

- **P may not be its replica's last process.** The node may have been [started twice](epochs.md) while P was paused, and the second process may have committed a write with A. P and B both lack it. B had heard that process's epoch, but the
  successor's first question overwrites it. So each running replica remembers the epoch that the latest one *displaced*, and counts with P only if that is no later than P's own. A peer that has restarted since does not count. This
  also keeps a restarted successor from using P a second time.
- **B may be excluded.** Then P, restarted from an old copy of its disk, could recover from A alone, and neither would know of the successor. An exclusion that is final was acked by P or by a peer that counts, so it shows in the last ballot of their logs. Peers that P's excludes do not count.

The mutant for the second rule survived its first test: the recovery's own count already leaves out a replica that is *known* to be excluded. The rule matters only while P has acked the exclusion and not heard that it is final, and the test now stops there.

Retirement is in the hard state because at `rollback_tolerance = 0` a restarted P needs only A's answer.

## A leader that has answered, and then dies

Each round of a recovery counts only those who answered the one before, and the leader is usually the quickest. If it then died, the recovery waited out its timeout of 2 s, with the shard stopped. So a successor starts over when a connection with a
peer that it depends on breaks. That left a leader that falls silent, which the same test showed 4 message delays after the takeover. So it also starts over once, if it has not finished within an election timeout. If that was needless, it costs one more fence.

## Draining

The old server's clients would lose their requests in flight the moment that its peers drop its links. So the successor first waits 2 s, in which P transfers leadership, fails `/health` and closes connections between requests. A fixed time needs no
answer from P, and a load balancer needs about that long anyway. P stops draining by itself if the learner falls silent.

## Bad disks

A review with hung disks on real processes found two faults, which the simulator could not see, because neither the command nor the handshake runs there.

- **A learner whose log hung was promoted.** It copies into memory, so it reported that it had caught up. The old server retired for good, and the next failure stopped the shard. A learner whose disk is full or hangs now says so instead,
  and the command waits. A disk that fails in the last seconds before the takeover still costs the replica, as it would a moment after.
- **A replacement froze every node whose disk hung.** Each node saved its note of the successor inside the handshake, on the one thread that also accepts connections and serves the status. A dead server's successor needs the hung peer's answer from memory,
  and never got it. The note is now saved on another thread. It was never needed for safety, and a lost one is learned again.

## Measured

One shard of three with a store of 800 MB on a memory file system, 1,000 bookings a second, a debug build, on a 32-core machine at a load of about 60. The leader was killed 1.2 s after the command began, during the snapshot, and stayed down for 12 s. One run each, and both audits were clean.

| | Longest time without a commit |
| --- | --- |
| In place (`--now`, the former behaviour) | 4.01 s, which was the rest of the copy |
| With a learner, which was also promoted while the leader was down | 0.03 s |

60,000 fresh seeds passed. They had 3,667 promotions among their other faults, and in 1,222 recoveries the predecessor's answer counted. So did 2,000 with the real log and store. One more test kills the leader
at each of 56 moments of a handover, with and without broken connections, and a write must commit within 400 message delays.

## All at once

A later check moved a whole shard to new machines with three commands in parallel. In three runs of four the shard stopped for good, with 0, 1 and 5 ms of added delay; a fourth, without delay, got through. All three old servers had retired, so each
successor had one answer that counted, and needed two. No wrong answer was given, but only an unsafe recovery was left. Two at once went through in all three runs.

The command had checked the peers when it added the learner, and not when it promoted it. Now it holds a lock for the shard, in the folder, from a second check until the successor is active. The check refuses while a peer has yet to
catch up, which covers a command that was interrupted, or has a learner that the folder does not list.

With that lock the third successor still hung in two runs of three, "waiting for s0a and s0b to answer". It had been installed before they were replaced, and nobody tells a learner anything, so it dialled two servers that had exited. Only a node of another
shard, or a restart with the new config, could have told it. A learner now repeats the handshake with its predecessor twice a second, which carries the replacements.

The same check found that `/promote` went to an address and named nobody. A cancelled learner that still ran there took the place, after the operator had been told to delete its data. The request now carries the id.

## What it does not do

- The protocol itself does not keep all of a shard's servers from retiring together. Three copies of a folder that each list all the learners could do it, [until promotions needed a claim](bugs/limits-of-recovery-staged-again.md).
- Nothing checks that the learner can reach its future peers. Behind a firewall that lets it reach only the old server, that retires and the shard is left with two replicas.
- The learner copies only from the old server. If that cannot serve a snapshot, `--now` falls back to the former way.
- The random seeds have one spare machine for each shard, so a learner beside a node that runs twice is covered only by the directed test.
