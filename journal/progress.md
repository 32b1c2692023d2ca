# Judging health by progress

Status: current, but for the parts on exclusion and answers from memory, which were [removed](counting-every-replica.md).

## The problem

Outside testing found three ways to stop a shard that had two healthy replicas: one full disk, a crash with one or two flipped bits, and a hung disk on a shard that
was only read. In each, a replica that could not save or apply went on sending messages, and so counted as healthy. All were reproduced on real processes, with a
small tmpfs and with a preloaded library that blocks writes (`full_disks.rs` and `stalls.rs` in the cluster tests).

There were three separate rules about disks, and gaps between them. A save that took a second ended a leader's term. So did a log that had been too far ahead of the store
for a second, which takes hundreds of megabytes. And a store that lagged by 2 MiB was not given the lead back. Nothing looked at a store that stood still with little to do, which is
the state of every new leader that has to apply its predecessor's last block.

## The rule

A replica times the work that it gives its host, and derives one value from that, its fitness. The value goes out in every ack, and every choice of a leader reads it.
[`health.rs`](../crates/protocol/src/group/health.rs) has the table. It took the place of the first two rules, and the host's interface did not change.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who notices? | The replica, from its own outstanding work | The host, by reporting errors: a hung disk returns none. The leader, from applied indexes in acks: it cannot judge itself. |
| Does a stalled leader step down? | Only in favour of a follower that is fit and has caught up | Always: when all disks are full or slow the shard would have no leader, and could neither read nor delete. |
| May a stalled replica stand? | After a second without a leader | Never: it may have the only log that can win. And a repair needs peers that have applied as far, which takes a leader. |
| Do checkpoints count? | Only on a full disk, or when the log waits for one | Always: they are paced, and take many seconds on purpose. |
| How is an idle disk probed? | An unchanged save each second | A file of its own: that needs a new effect, and tests another path than the one that matters. The log reuses segments that hold no blocks, so probes take no room. |

A full disk is not probed. It is already reported, and a probe that failed for want of room would stop a full shard's reads.

## A restart beside a replica that cannot save

The probe gets a hung replica excluded, but only after 7 s, and a restart before that still stopped the shard for good. A dead peer has that effect because what it knows is out of reach.
A hung one knows it all, in memory. So it now answers from there. If it then crashes it is a replica with an old disk, which recovery is built for. Only the fence itself must be on a
majority of the disks, or an incarnation could be used twice.

At first only replicas that had recovered could answer so. Two existing tests of full disks then stopped the shard: all three restarted, and one had no room to save the fence.

## Snapshots

A replica asked for a snapshot only from the peer whose log it was pulling. It now passes to the next peer after each failure. That peer's last checkpoint may lie before the log that is
on offer, so it is first told how far the snapshot must reach.

## A store that is beyond repair

After a crash a replica replays its log from its last checkpoint, and damage in the newest table stops it there. A peer whose checkpoint is later no longer has the range as it was.
The replica was rebuilt only if *every* peer said so, which a dead peer never does, and nor does one that is stuck on damage of its own.

| Option | Verdict |
| --- | --- |
| Rebuild without the word of excluded peers | Mends the dead peer, but not two damaged replicas. |
| Rebuild on the word of one peer | Two replicas could empty themselves at once, and the shard would wait for an operator. A permit from the leader would have to outlast elections. |
| Install a snapshot in the running process | The applier waits inside a read, which has no way to fail, and so may the event loop. |
| **Save a snapshot as the store of the next start, keep the log, and restart** | Chosen. No disk is lost, so it needs no coordination, and if it fires wrongly it costs a copy. |

None but the last was built. The restart waits until a dead peer is excluded, for the stuck replica's log is what makes the majority that excludes it.

On real processes, a shard of three with a small store was killed under load, one bit was flipped in the newest table of one or two replicas, and all were restarted.

| | Trials | Damage met | Longest wait for writes | Waits over 3 s | Replicas emptied |
| --- | --- | --- | --- | --- | --- |
| Before | 55 | 40 | 11.4 s | 5 | 21 |
| After | 90 | 71 | 1.1 s | 0 | 0; 51 stores were replaced |

No acknowledged write was missing in either. The 55 had no shard that stopped for good, so those cases come from the staged tests alone.

## What was wrong at first

- **Equally slow disks made the lead go round.** A leader whose store was late gave way to any follower whose store had moved in the last second. With every sync of the store delayed by up to 1.5 s,
  under a flood of 16 kB writes, that made 46 elections in one run where the old code had none. The heir must now have caught up, which is the difference between `Behind` and `Able`. The same
  run then had none. Delays of up to 0.1, 0.3, 0.6 and 0.8 s made none even before. This was measured once, and no test holds it.
- **The seven seconds of exclusion began again with each leader.** The joint simulation found it: a peer was dead for ten seconds and still blocked a restart. The counts now travel in appends.
- **A checkpoint that found no room did not make the disk count as full**, so the reserve could be held while the log used up the rest. Two older tests of full disks failed in 2 of 8 runs on a crowded machine
  before any of this work, each with one replica out of room. They passed in 16 of 16 with that mended. A full replica can still be outrun by two that have room.
- **A stuck replica could not help to exclude a dead peer**, once its log was so far ahead of its store that it took no more blocks. Its store was then never replaced: 5 joint seeds in 200,000.
  The first fix took blocks under a ballot that excludes somebody. But a leader excludes nobody before a majority has acked under its present ballot, so that failed if the dead peer had led.
  Now a store's backlog does not keep a follower from the blocks of a leader whose first block is not committed. Such a leader commits nothing, so the follower's log grows at most to the leader's.
  Where its ack is not needed, that ends as soon as another's is in. The five seeds pass with this rule.

## Limits

- A sound replica that is excluded, and comes back while one of the other two cannot save, is not readmitted. The shard waits for that disk. Readmitting it on a promise that is only in memory could lose
  commits to one old disk and a power cut.
- A stuck replica cannot help to exclude a dead peer if the leader no longer has the log that it lacks. It needs a snapshot, which its applier cannot install, and its store is not replaced
  before that peer is back or replaced. Seed 1043800 of the joint simulation shows it.
- Only the log is probed. A store on a disk of its own is noticed when there is something to apply, and a disk that hangs on reads alone [when a request waits for it](disk-check.md).
- No test hangs the calls that the monitor makes to ask for free space. If those hang, the node's HTTP port does too, and it shows as down.
