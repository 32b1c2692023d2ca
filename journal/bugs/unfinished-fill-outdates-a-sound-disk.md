# A fill that was cut short outdated a disk that had served since

Status: fixed.

## How it showed

`skein sim --storage --seed 704385`, at 6fd1ba18. `s0a` started before its volume was mounted, and only `s0b` saved that it was filling the empty folder. Then `s0a` got its volume, recovered with `s0c`
while `s0b` was down, and led the shard. Much later it restarted while `s0c` had an empty disk. `s0b` still had the record, so `s0a` gave up a disk that lacked nothing, and the shard waited for
`skein unsafe-recover`. No commit was lost.

## Cause

A peer's record of a fill was compared only with the fence with which the disk itself had been filled. So it outlasted any number of recoveries on that disk.

## Fix

- A disk saves the fence of the last recovery that ended on it (`HardState::recovered`). Only a record above that outdates it.
- Peers record a fill in a round of its own, once enough of them hold its fence. Otherwise a fence that only one peer had heard of could be above that of the later recovery.

This excuses no disk that lacks a commit. A recovery that has ended has copied all that the replica's former processes had acked, and those can ack no more. A later process that completes a fill
has heard of that recovery's fence, so its own is higher. It copies nothing before enough peers have saved and confirmed its record, as before.

This is not the rejected rule of remembering every fence. A fence that is only raised counts for nothing, and no peer takes over the new number.

## Test

In `testing/sim/tests/sim/outdated_disks.rs`, `a_disk_that_has_recovered_since_a_fill_was_cut_short_still_counts` and `it_also_counts_if_that_fill_had_a_high_fence` each catch one mutant.
`a_disk_that_has_just_recovered_is_outdated_by_the_next_fill` guards the limit.

`a_fill_that_only_one_peer_has_heard_of_loses_nothing` asserted that the disk is given up. It now asserts that the shard serves the write. It and
`an_unsafe_recovery_goes_on_from_the_log_of_a_volume_that_was_given_up` cut the fill one round later, to reach the same state.

100,000 fresh seeds and 2,000 storage seeds passed. So did the cases of lost writes on real processes.

## Cost

An empty disk or a successor needs one more round trip, with a save at each peer. The hard state has one more number, which needs no save of its own. The disk and wire formats changed.

A volume that hears of the record before it has recovered still counts as lost, for it cannot know whether the fill ended.

## Attempts that failed

The first half alone leaves the wait if the fill's fence was high.

## Review

A second reader lost a write with this rule. It takes each fence of a replica to be above the last, and among five [that could fail](old-disks-in-turn-repeat-a-fence.md). That is fixed, and the rule stays.

- **Read:** crashes between the rounds, late messages, two processes of one replica, successors, learners, inherited records and unsafe recoveries. Nothing else was found.
- **Simulated:** 16,000 random schedules with three and five replicas at every tolerance lost nothing. They had empty folders, earlier disks that return in any order, cuts, restarts within a round, confirmations, successors and
  learners, but no copies and no unsafe recovery. If a disk is excused from just two more rounds, half of them fail.
- **The two changed tests** are as strict. The first now demands the write where it allowed a refusal, and it fails under the old comparison, so it does reach a record that one peer holds. The second asserts
  what it did, and fails if no disk is ever given up.
