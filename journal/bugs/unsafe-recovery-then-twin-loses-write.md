# A process that had not finished an unsafe recovery lost a later write

Status: fixed.

## How it showed

In the simulator, in a search for the cause of [the outdated confirmation](confirm-then-clone-loses-write.md) elsewhere.

1. `b` and `c` go through an unsafe recovery without `a`. `b` recovers, and `c` is cut off from it while it copies the log.
2. `a` starts empty, and recovers after a true confirmation.
3. `c` is started a second time, on an empty folder. That process recovers, and commits a write with `a`.
4. The first process reaches `b` alone. It still goes on without `a`, so it recovers, and the two serve without the write.

The operator had accepted the loss of earlier commits, and not of this one.

## Cause

A process left out the named replicas until it knew a leader, however long that took.

## Fix

It also stops doing so when it hears of a higher epoch of its own replica. The others needed its answers for their recoveries, and so have saved its epoch. A twin therefore takes a higher one, whatever its clock says.

If they recovered without it, a twin can take a lower one. But that twin has to fill an empty disk, so the exception also ends when a peer knows of a fill that is not this process's.

The exception applies only once every replica that is kept has saved this process's epoch, and only a fence raised after that counts as the process's own.
So a twin either came earlier, and its fill shows in the answers, or comes later, and takes a higher epoch.

## Test

`an_unsafe_recovery_does_not_cover_a_twin_that_runs_later` in `testing/sim/tests/sim/duplicate_nodes.rs`. It loses the write without the fix.

## Cost

The command must be repeated if it reaches a node whose wall clock was set back, before that has heard its peers. An unsafe recovery takes up to a second longer if a peer first hears of a process after the command.
Answers carry saved epochs from peer protocol 15 on.

## Attempts that failed

None.

## Review

The first fix had only the rule about epochs. A process whose clock was ahead, and that no peer had heard, still lost a write: its peers recovered after a confirmation, a twin committed with one of them, and that one's disk was rolled back.
`nor_a_twin_whose_epoch_is_lower` shows that, and the rule about fills mends it.

By reading, no other command has this mistake. A promotion, a retirement and an initialization excuse no process from the census, and the tolerance is read only at a start.

A later review broke the rule about fills, in the simulator. An empty first process, whose clock was ahead, heard both peers and raised a fence. They restarted before they had saved that or its epoch.
The twin's fill then had a lower fence, so the first process took it for one of its own, and the write was lost as above. Hence the rule about saved epochs.
`nor_a_twin_whose_fence_is_lower_too` and `nor_such_a_twin_after_the_peers_have_recovered` each lose the write without one half of it. In the second the process raises its fence without the exception.

The rule waits for no replica that was not needed before: each one that is kept already had to save the new origin. `an_unsafe_recovery_ends_beside_a_peer_whose_disk_is_full` covers the disk that is not probed otherwise.

A further model review tried to break the rule about saved epochs, and could not. Both of its tests lose the write without it.

- **Waits, on real processes.** One command was enough with two empty peers, with three of five kept, after a replacement, when it reached a node 5 s late, and when an empty node restarted just after it.
  If a kept replica dies, the command must be repeated, and the status names both. `bootstrap --lost-shard` does not use the exception, and worked with three and five replicas. A single replica has no peer to wait for.
- **Waits, in the simulator.** 1,331 random unsafe recoveries of three and five replicas, with empty disks, clocks that were ahead and cuts, all ended after one command.
- **Losses, in the simulator.** None of 3,308 random schedules with a twin or a clone and at most one rollback lost the write. Without the check of saved epochs, 27 of 3,037 did.
  They vary the known schedule, so they say little of others. Two rollbacks among five were only reasoned about. Neither search was kept.

A later reading did lose a write with [two rollbacks among five](unsafe-recovery-overlooks-a-later-disk.md).
