# A shard whose disks all took over a second to save had no leader

Status: fixed.

## How it showed

In [the check of the promises](../promise-check-earlier.md), the machine's one disk was overloaded, and every node's syncs took about 1.3 s. The shards kept no leader until that passed, and refused reads and writes.
All replicas were up and in touch, and every save ended. `skein status` showed the time of the syncs, but its advice was to check the network.

With a delay on each of a shard's three disks, it served at 0.9 s for a save, and not at 1.05 s. About a second after the disks were fast again, it served. Nothing was lost. 499dc03 behaves alike.

A stall of the machine's disk [probably failed a run of CI](../stricter-checks.md#a-stall-of-the-machines-disk) in this way.

## Cause

Acks and promises wait for the disk, so a slow peer looked like a dead one. A leader stepped down once a majority had not answered for a second, even if nobody could take over, and a candidate gave up once its own save had taken that long.

A node without a leader takes itself for cut off, and hangs up on clients that it has refused or kept for a second, so that they try another. So does one whose disk has stalled for 3 s. No promise needs that where all replicas wait alike.

## Fix

See `crates/protocol/src/group/slow_disks.rs`. No commit, read or election counts anything new, and there are no leases. The one other rule that rests on a leader's stepping down, the release of a former origin's transactions, takes a muted leader for none.

- A follower whose save has taken 250 ms says so in answer to each heartbeat or `Prepare`, without waiting for its disk.
- A leader that is a majority together with such followers stays, and a candidate waits, for up to 10 s, unless another leader might do without them. So does a leader whose own disk is the late one, unless a follower's is clearly quicker. If the peers fall silent, it steps down within a second as before.
- After a second without progress the leader is *muted*. It goes on replicating, but answers as one that does not lead. So nodes still stop sending it writes within 3 s, and refuse them. The next acks end that.
- A replica does not campaign while it is saving a rival's ballot, and a candidate's `Prepare` does not wait for a probe of its disk. Either kept elections on slow disks from ending.
- While its leader is muted, a node does not hang up on clients because of its own stalled disk.

In the simulator, with one client that asks ten times a second or when it has its answer, and three slow disks:

| Save | Writes in a minute | Reads in a minute | Elections |
| --- | --- | --- | --- |
| 1.1 s | 26 to 29 | 570 to 580 | 0 or 1 |
| 2 s | 13 to 16 | 370 | 0 or 1 |
| 3 s | 8 to 10 | 240 to 260 | 0 or 1 |
| 4.5 s | 5 to 7 | 140 to 160 | 0 or 1 |

Two slow disks, or a dead replica beside one or two slow ones, give about the same.

187 cluster tests were run while all nodes' writes and syncs stalled together for 2.5 s in every 9. Before the fix eight failed with a closed connection, and one did not end. After it, all passed in one run. In another, one test found a warning about its idle connections in the log.
With stalls of 6 s in every 15, four failed, none with a closed connection: `skein replace` twice refused because a disk could not save, one shard waited for a confirmation that its test did not expect, which the review below explains, and one test did not end in 150 s.

## Test

`testing/sim/tests/sim/slow_disks.rs`, whose tests catch a mutant for each rule. `a_stall_that_no_other_replica_is_spared_delays_a_write_and_closes_no_connection`, in the cluster tests.
The script that showed the bug on real processes, with 1.3 s for each write, now gets its commit.

## Cost

Peer protocol 16: one more message, and two bytes in each `Append`.

Where a majority's disks hang, the shard's own nodes send writes that then wait for about 2 s, where it was 1.2 s. They count as cut off after 10 s, not after 1 or 2 s, and hold their clients for that long.
A leader whose disk hangs transfers its leadership to a follower whose saves take over half a second only after twice that time, not after 1 s.

If a leader's disk stalls just before one follower's, it may still transfer its leadership to the other, whose election then waits for those disks.
A muted leader refuses reads too, since a reply would verify it. Among five replicas, [a part of the bug needed a further fix](five-replicas-with-a-slow-minority-have-no-leader.md).

## Attempts that failed

**A limit that follows the replica's own saves.** If its last two saves had each taken over a second, a replica allowed a second plus twice the shorter one before it stepped down or gave up a campaign.
It also counted as unfit, so that a leader with a hung disk still gave way to a sound follower after a second, and not to a slow one. In the simulator, with one write and one read a second for a minute:

| Slow disks | Save | Seconds with a leader | Reads answered | Writes answered | Leader steps down after its followers die |
| --- | --- | --- | --- | --- | --- |
| All three, with or without the change | 0.9 s | 60 | 60 | 15 | 1.1 s |
| All three | 1.1 s | 60 | 60 | 6 | 3.0 s |
| All three | 1.3 s | 60 | 60 | 3 | 3.8 s |
| All three | 2 s | 49 | 49 | 49 | 5.2 s |
| Two | 1.1 to 2 s | 0 | 0 | 0 | |

Refusals are not counted as answers. Without the change, all rows but the first have no leader. So it brought back reads, but few writes at 1.1 and 1.3 s, which was not traced. And it did nothing where one disk is fast, for that replica keeps the short limit.
It also kept a leader without a majority for up to five times as long, and [the promises](../../docs/promises.md) about refusals rest on that time. It was dropped. A whole fix would have to tell peers of each other's save times, and lengthen those promised times with them, or else mute the leader.

**A muted leader that is silent.** Its other messages kept nodes from suspecting it, so they refused after 0.7 s, and not within half a second.

**A probe at once after each slow save,** so that a slow follower never passes for a quick one. It made a restart beside that follower slower. Now it probes at once only while its leader's own disk is late.

## Review

A model review found no way to a wrong answer. A report reaches no count of acks, promises or confirmed reads, and `NotLeader` only makes a node look for the leader and send again, so it refuses no write that was sent.
In the simulator, 783 runs with stalls of most disks, slow disks, restarts, pauses and cuts left no request unanswered and met no loop. The history was checked in the two thirds that had no deadlines.
The scripts of 18 earlier bugs with hung, slow, lost or full disks, or with long elections, still pass.

**One regression, fixed.** About 2,300 combinations of hung, slow and dead replicas and broken links were run before and after the fix. None of three replicas served less than before. Of five, with two hung disks and a broken link between the leader and
a sound follower, the shard had served after 3.4 s, and now did not: the leader and the hung followers were a majority, so it waited for them, as leader and then as candidate, again and again.
Now it does not wait if a quick peer answers and the quick disks may be a majority. The test is `nobody_waits_for_two_hung_disks_of_five_if_another_leader_would_not_need_them`.
So two slow disks beside a dead replica again left five without a leader, as before the fix. [That was fixed later](five-replicas-with-a-slow-minority-have-no-leader.md), together with the case that the fix had listed as a limit.
This change (045c192b) had one more model review, without experiments.

The promises now also name the two costs that only this file had: the later transfer, and the 10 s before a node counts as cut off.

A mutant of an earlier draft looped and took all of the machine's memory. Each run of a mutant now gets at most 8 GiB, and a seed that exceeds it is passed over. Sampled five times a second, none of the catalogue took more than 0.7 GiB.

**The wait for a confirmation.** The first run's log was not kept. The review found two ways to such a wait under stalls of 6 s. Both are as the manual says, and this fix has no part in either.

- `confirm-not-restored` asks for 5 s, and a recovering node takes it only once its peers' disks have answered. Within a stall, only a node that had already recovered took it. The command named the others but succeeded, and the shard went on waiting.
  That hung `a_wiped_replica_and_a_sleeper_wait_for_the_leader`. When the command was repeated from a shell, the shard served at once and the test passed.
- If one disk stalls as a whole shard restarts, the other two wait for it, and name that command. `skein up` and the tests' own start report that after 5 s. The shard serves by itself once the stall ends.
