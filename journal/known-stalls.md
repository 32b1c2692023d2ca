# The seeds that still failed, and other known stalls

Status: a record of fixes. The exclusion that it mentions was [removed](counting-every-replica.md).

The [long sweeps](joint-simulation.md#the-long-sweeps) left three failing seeds. A seed replays only at one commit: 9094237 already passed at dc6375a, with its bug intact. So each
case now has a directed test, which we saw fail first, and a [mutant](mutants.md) that undoes the fix. To write them, directed tests can now run the real log and store
([`damage.rs`](../testing/sim/tests/sim/damage.rs)), each under eight schedules of the disk threads.

## A snapshot behind a blocked applier

Storage seed 1043800. A replica's applier waits for a damaged record that no peer still has in that version. The replica falls behind the leader's log, and copies a snapshot. The install
is queued behind the blocked delivery. Its store could be replaced by a restart, but only once a dead peer is excluded, which needs its ack, which needs the snapshot.

| Option | Verdict |
| --- | --- |
| Restart with the snapshot anyway | A replica that starts waits for the dead peer. |
| Answer the blocked read with "absent", and discard the result | A hash whose page is absent is a panic. |
| Install under the blocked read, and let it finish on the new store | The same: it would see a new page under an old header. |
| Leave the blocked thread behind, and start another applier | Safe, and touches no other crate. It leaks a thread and a batch each time. |
| **Let the read give up** | Chosen. The executor could already stop at a read that declines, for large records. |

Only the last was built. `View::try_get` may give up, and the applier's does after 100 ms on a damaged record. The applier then looks for a snapshot in its queue. If there is one it installs it, and drops
the jobs before it. Otherwise, or if the disk is full, it runs the delivery again. Nothing of an abandoned run is written. In the test the shard serves within 2 s of the second death.

## The last live copy is damaged

Storage seed 1052307. The trace shows s0b at block 11, and s0a and s0c at 20 and beyond. That seed keeps no log for a lagging peer, so s0a has dropped blocks 12 to 20. The table
that holds their writes is then damaged, and s0c dies. **Those writes are on no live disk**, so no code can mend this, and the shard is right to wait.

| Idea | Why not |
| --- | --- |
| Repair the range from the follower | It has the range as of block 11. That would serve old values as current. |
| Never drop log that a live peer lacks | The log is in memory, so the shard would have to slow down to its slowest replica. And a replica that is being rebuilt from an empty disk has the same gap, whatever is kept. |
| Send a snapshot with the hole in it | The follower could then ack, and the shard could serve other keys, unless the replay needs the hole. But damage would spread to a healthy replica. It was [tried later](bugs/last-live-copy-damaged.md#attempts-that-failed), and can lose the key for good. |

A real node keeps up to 256 MiB or 8 checkpoints of log for a peer, and four times that once the peer has asked for a snapshot. Two tests pin the boundary. Within it, the follower catches up from the
damaged leader's log and then repairs the leader. Beyond it, the shard answers nothing for 30 s, and has every write once the dead replica is back. The promises now say so.
The checker has no allowed wait for this case, so a long sweep can still report it.

## A log that grew with every election

Plain seed 9094237. A follower whose store is too far behind takes no blocks, except from a leader whose first block is not yet committed, [so that a dead peer can be excluded](progress.md). That is bounded
for one ballot, but each election let it fetch again. The directed test reached 26,083 bytes against the checker's bound of 25,700.

The exception now has a size, which all ballots share: what a leader retains for a lagging peer, plus one backlog. A replica that has used that up acks no new leader until its store moves. With a damaged
store that takes 320 MiB of commits, while such a store is replaced after 5 s if its peers are up. We considered asking for a snapshot at that point, and did not add a rule for a case that no sweep has shown.

## A new history with lower ballots

After `bootstrap --lost-shard`, other nodes still remember the lost history's highest ballot, and ignore the acks and the leaders of lower ones. Only the wall clock kept the new ballots higher, and a few
elections, or one start with a wrong clock, put rounds ahead of it. The cure was to restart every node, and the cluster test waited for the clock.

| Option | Verdict |
| --- | --- |
| Forget a shard's ballots when its origin changes | Acks and votes name no origin, and a delayed message can change it back. |
| Have the command collect the highest ballot from all nodes | It misses nodes that are cut off, and does nothing when the real disks come back. |
| **Tell the leader of the higher ballot** | Chosen. A leader may always give way to a higher ballot, so it is safe whenever it fires. |

A node sends `HigherBallot` only after it has heard a lower ballot at work for a second. An ordinary deposed leader has stepped down by then, so elections get no new message. The directed test is
refused for good without the rule, and commits within 4 s with it. The cluster test no longer waits for the clock. The two histories can still draw the very same ballot, as [before](origins.md).

## A disk that hangs while its files are opened

Such a node counts as dead, so a peer that restarts waits for it as for a dead one. We left that. The node has read nothing, so all that it could answer is "my disk is lost". Its peer would then trust its own disk, which
may be an old copy, while the commits that it lacks sit intact on the hung one. That would turn a wait into a loss.

## Exclusion on an idle shard

The first sweep after idle shards came in failed 4 of 30,000 storage seeds (960fb83: 3100363, 3101622, 3123395 and 3123969). All had an idle heartbeat interval longer than `quorum_us`. A leader that a majority had
acked slept for that whole interval. So it excluded a dead follower late. And it counted the interval as the silence of a recovering follower, which had answered but could not ack, and excluded that one just before its peer died.
With the real timers the error is at most 250 ms of the 7 s, but exclusion should not depend on that ratio. A leader now keeps its usual interval while any member has not acked the last round. A follower that dies
while the shard is idle is still noticed up to one idle interval late.

## Two mistakes of the checkers

The next sweep (00e4aaa) failed 1 of 20,000 plain seeds and 1 of 36,000 storage seeds. In both the system was right.

- **Storage seed 3224420.** The checker of stable verdicts certified every part at timestamp zero. In a batch, one member overwrote a key, the next added to it, and a third compared its version with that of a counter which
  had never been overwritten. At timestamp zero the two are equal. The checker now uses the transaction's own timestamp, as leaders and replicas do.
- **Seed 22018062.** A node had been started on two machines. The first restarted, and reported that its disk was behind what its peers had seen that replica save. That is true, but the checker allowed the report only for a disk that
  it had swapped. It now also allows it on the two machines of a duplicate.

## A review of the last two fixes

- **21decf0** fetches from the start of the leader's log, without a snapshot, if the follower holds that block. We found no fault. Each answer advances what is known to match, so the exchange
  ends, and a recovering replica still takes only a more recent log. But its test was a single seed, which would pass for any reason at any later commit. A directed test replaces it, for a follower and for a recovering replica.
- **27bba85** reports a skipped part when its entry commits. That is right: a leader can hear of its successor's vote only after a majority has left its ballot, so its own entry can never commit.
  Every replica now logs the line, and again when it replays the entry after a restart. The manual now says so.

## The sweeps

| Commit | Plain seeds | Failed | Storage seeds | Failed |
| --- | --- | --- | --- | --- |
| The first three fixes | | | 2000000..2050000 | 0 |
| 96cac73 | 20000000..20150000 | 0 | 3000000..3040000 | 0 |
| 960fb83 | 21000000..21100000 | 0 | 3100000..3130000 | 4, idle shards |
| 00e4aaa | 22000000..22020000 | 1, the checker | 3200000..3236000 | 1, the checker |
| 7030228 | 23000000..23100000 | 0 | 3300000..3324000 | 0 |

The stalls at the top of this page each took about 200,000 storage seeds to show, so these sweeps say little about them. The directed tests do.
