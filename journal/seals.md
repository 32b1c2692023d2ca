# Restarting on a seal in the machine's memory

Status: current.

**Problem.** Since [every replica is counted](counting-every-replica.md), a node that restarted beside a dead or empty peer stopped its shard until somebody ran `confirm-not-restored`. While a zone was out, every shard was one
crash from that. A leader that was killed beside one wiped follower and one that lagged never served again, although no commit was gone.

The argument that no rule can do better assumes that a restart looks like the start of a clone. It need not: a clone does not have the machine's memory.

## Options

All were tried in a small exhaustive model, in which a recovery is one step. Only the first was built.

| Option | Result |
| --- | --- |
| **A seal in the machine's memory** | Chosen. No loss in 8,947,542 states, with wipes, clones, moved volumes, restores in place and crashes during a save. |
| The same without rule 8 below | Loses a commit. A's volume moves, and recovers with C after a true confirmation. An exact copy then resumes on the first machine, with B. |
| A mark of a clean shutdown, which peers save | Loses commits. Two peers can each redeem it, and a restored peer revives it. |
| The same, kept unsaved by exactly one peer, which returns it once | No loss in 1,317,018 states. It was built later, for [planned reboots](planned-reboots.md). |
| A register of epochs in another shard | Loses a commit in four steps, unless it also records every election. Then every failover needs it. |
| `rollback_tolerance = 0` by default | One restored disk can lose a commit. |

## The rules

A process that **resumes** is treated as one that was paused, and has lost what it had not saved. It recovers as usual, with a new boot id and fence, but the census does not count it as unverified.

| Rule | Where | Mutants |
| --- | --- | --- |
| 1. The seal is a tmpfs file for one node, epoch and boot. One process locks it. | `seal/src/file.rs` | `SealOutlivesReboot`, `SealIsShared` |
| 2. Only a process that has recovered sets it. | `group/sealing.rs` | `SealIsUnearned` |
| 3. Every frame has a stamp that never repeats. | `storage/src/log` | `StampsAreCounts` |
| 4. The seal has the stamp as pending before the write, and as done before the receipt. | the same | `SealLacksPendingStamp`, `SealKeepsFormerStamp` |
| 5. Only a complete disk that ends in one of the two resumes, and then the other is dropped. Any other start erases the seal. | `seal/src/lib.rs` | `SealFitsAnyDisk`, `SealFitsIncompleteDisk`, `SealKeepsBothStamps` |
| 6. The process keeps its epoch. | `group/sealing.rs` | `ResumesWithNewEpoch` |
| 7. News of a higher epoch erases the seal. | `group/epochs.rs` | `SealDoesNotYield`, `SupersededKeepsSeal` |
| 8. The seal names the folder's device, inode and birth time, and the disk's `diskseq`. | `seal/src/attachment.rs` | `SealFollowsVolume` |

Retirement, quarantine and a disk that is found old erase it too. So does an unsafe recovery, whose [proof](epochs.md) takes a saved epoch to be news. A resuming process that loses its seal takes a new epoch and starts over,
so from then on no argument has to tell it from a plain start.

**Late messages.** The former process has the same epoch, so peers now accept what it had sent. Recovery allowed for that before there were epochs: the fence kills its ballots, and its answers have another boot id.

## Smaller choices

- **The stamp follows the frame's body,** inside its checksum. Decoding has always ignored what follows, so the disk format stays 10, and a frame without a stamp fits no seal. It is the frame's number plus 64 random bits that are drawn at
  each opening. A save costs eight more bytes within its page, and two stores to mapped memory.
- **The log stores the stamps, and the replica the epoch.** They are different words, so the log writer and the event loop need no lock, and a late save cannot revive a seal that was erased.
- **The seal waits for the epochs to be saved, and the recovery does not.** A save of their own would cost some restarts a sync. The next election brings one anyway. I found no course that loses a commit without it, since the epochs that
  matter come with the first round, and are saved with the fence. Its mutant is `SealPrecedesEpochs`, and `OldDiskKeepsSeal` is that of erasing for a disk that is found old.
- **The seal also names its own inode and `ctime`,** so a copy of `/dev/shm` is void, [even in its place](bugs/seal-written-back-with-its-disk.md).
- **A local cluster has a folder of its own,** named after its path, since a copied cluster has the same id. `skein down` removes it.
- **A folder that `--seals` names must work, or the node does not start.** The default one only warns, so that a node still runs where there is no tmpfs.

## What went wrong

- **The lock outlived its process.** I locked the file that was mapped. A mapping keeps that lock, and Linux may free it after the process's other files are closed. Five of 298 cluster tests then found "another process has this node's seal". The lock now has a descriptor of its own.
- **Two mutants survived the first test of an old copy,** because the third replica remembered an ack that the copy lacked. It is now cut off before the copy is made.
- **Seed 56314 ended without a leader,** with no resumption in it. The new fault had restarted a node's first process beside its twin, which had filled another disk. It began to fill its own again, and so outdated the twin's. The nemesis did not count that disk as lost, and
  replaced a second. The shard was right to wait. The nemesis now counts it, and no checker changed.

## Evidence

The simulator's crashes of one node are now half kills, which leave the seal, and half power cuts. Three faults are new: kills beside an outage, a restore beneath the seal, and a twin beside which the first process restarts. Of 90,000 seeds, with 35,665 resumptions, only
the one above failed. After that correction, the 16,000 around it passed. 1,000 with real storage passed. `testing/sim/tests/sim/seals.rs` plays the losses that the rules prevent, and delays a killed process's last messages by each of 60 amounts.

`skein-lab check` was clean for 120 s at 3 × 3, with 56 kills and 27 reboots among 231 faults, and for 60 s at 2 × 5. In its long outages a shard must now serve after kills without any command.

These times are from a kill to the next commit through the restarted node, with a third of the replicas dead. The build was the optimized test profile, on 32 cores that other work kept at a load of 45 to 70.

| Case | Kills | Time |
| --- | --- | --- |
| 3 × 3 under the fault check's traffic (`cli/tests/cluster/seals.rs`) | 12 | 36 to 96 ms |
| 8 × 3 at 5,000 bookings a second, with a clean audit | 16 | 271 to 640 ms |
| A leader beside one wiped follower and one that lags, from its start | 1 | 57 ms |

The second run missed the benchmark's bounds on latency, also before any fault. Larger clusters, long logs and the cost of the two stores were not measured.

I also ran 37 tests of histories, quarantine and old disks with the seals left in place. Five failed, each because it expects a wait after a power cut. They all use reboots now, as before.

## What it does not cover

- A power cut, or a reboot that is not [planned](planned-reboots.md), beside a dead or empty peer still needs a confirmation. So does a restart after a store was [discarded](discarding.md).
- `diskseq` is missing on file systems without a block device of their own, and a start may not see the folder of seals. So the promises count a disk that starts while its seal survives elsewhere as a copy. No test detaches a real volume.
- The unit's `RuntimeDirectory` was not run under systemd.

## A model review

It found [one lost write](bugs/seal-written-back-with-its-disk.md), which is fixed. The [changed tests](stricter-checks.md#tests-that-changed-with-the-seals) have their own entry.

In the first four cases, only the restored node and a dead peer had the last write. All but the last two rows are real processes.

| Staged | Result |
| --- | --- |
| A copy from a paused node is written over its folder, or over its log alone | The shard waits. |
| The same with the store alone | It resumes and has the write. After three checkpoints it waits. |
| The store of an abandoned history, beside a current log | It is found to be foreign, and the shard waits. |
| A node quarantines itself and restarts, and later gets its former data through `restore` | It does not resume. |
| Beside a dead peer: a kill during a hung save, and a write that reaches the disk but fails | Both resume, with every write. |
| 143 kills of random subsets in 40 s, at 2 × 3 under recorded traffic with a zone down | The audit was clean, and no command was needed. That was before the fix, and 67 in 20 s were clean after it. |
| Simulator: a server and a peer resume at each of 40 instants of a promotion, a replacement and a clone's start, and again once the other server has committed | No stale read. |
| Simulator: an epoch is heard late in a recovery; an abandoned folder remembers more acks | The seal waits; it is erased. Both rules now have mutants. |

**Only read:**

- Nothing outside the group uses an epoch. Transaction ids take the incarnation, which is a new fence, and the note of the time does not depend on the seal.
- A late `Prepare` of the former process can name a longer log than the next one has. But a peer with a later commit refuses it, and the recovery has copied every earlier one.
- The folder of seals must be the user's own, and no link or writable by others. Seals have mode 0600.
- Two clusters differ in the seal's name. A copied cluster has the same name, but another data folder, so each erases the other's seal or fails to lock it.
- A failed sync that leaves a frame only in the page cache: a start syncs and evicts each segment before it reads it.
- Unsafe recoveries, beyond the existing test.

The stamp vouches for the last frame. Earlier ones are checked only by their numbers, so a segment from a clone with just the same numbers would pass. That was not staged.
