# A replica that lags behind a restore believes the epochs of an abandoned folder

Status: fixed from level 3, if the replica can hear a sound peer. Otherwise [no fix is possible](#attempts-that-failed). [`skein restore`](../backups.md#cold-copies) avoids it, since its new cluster refuses every earlier folder.

## How it showed

It is what is left of [a wider bug](abandoned-folder-stops-sound-nodes.md), and was found by reading that fix. In the abandoned history, `s0a` and `s0b` started with a wall clock that was ahead of the one at their present start.
`s0b` has no commit of the restored shard yet when `s0c` starts on its folder from before the restore. `s0b` exits with "another process has started as s0b". If it is still recovering, it passes the epoch of `s0a` on instead, and that one may exit.
No commit is lost. Start those nodes again, and empty the folder. The shard may then ask for `skein confirm-not-restored`.

## Cause

Epochs are set aside only if the receiver's own committed log contradicts the sender's. A log that ends before the fork contradicts neither history.
By the same rule, a folder that knows of no commit after the backup is believed by everybody. It is then an old disk that [knows of a dead process](../epochs.md#when-it-fires-wrongly).

## Fix

`protocol/src/group/hearsay.rs` has the rules for a replica without a commit since its start, and a peer that knows of more commits but has not recovered.

- From a question it takes no epochs of third parties. Safety rests only on those in answers.
- It holds back those of an answer while that is the only one. It takes them before it records another, or picks a fence. An answer that another peer contradicts is set aside.
- If it is told that it is superseded, it drops all but recovery messages, and asks the others for their histories. It stops after a second, unless one contradicts the accuser.

So no answer counts without its epochs, and a process that may have a twin takes no part while it waits. The earlier attempts lacked one or the other.

## Test

In the simulator, `histories::nor_does_it_stop_one_that_lags_behind_the_fork` and `histories::hearsay`. The two tests from [the review](#review) are unchanged.

## Cost

A real former process that neither leads nor has a commit since its start exits a second later.

## Attempts that failed

**A replica that lags waits before it believes.** If a peer that had not recovered knew of more commits and of another replica's later process, its questions and answers were dropped: while the receiver caught up,
while another peer contradicted the sender, and for a second in any case. In 3,000 schedules of `forks.rs`, a node that was not on an abandoned folder then had to stop in 162, not in 272. It was undone after [the review](#review).

It could not have closed the bug. Nor can any mark that a restore leaves, in a confirmation or in the recovery that follows it. Take a replica that has been down since the backup, and now hears only the folder.
Its disk and its messages are exactly those of a shard that was never restored, and whose third replica is dead. That shard has to go on from the folder, and the replica must know its epochs before it counts its answer.

It could put that off until it has heard enough, which takes a confirmation at the default tolerance. The fix does so. That was first thought too risky: it would hold answers whose epochs it does not yet obey, so commits would depend on it.
And a former process would no longer stop on the word of its only living peer, which needs it restarted.

**A replica that lags asks the others first, and takes no part meanwhile.** This later attempt was to avoid the stale reads below. If a recovering peer knew of more commits and of a later process of anybody else, a replica without a commit
since its start stopped leading, following and voting. It asked the others for their histories, and believed the peer unless one contradicted it within a second.

It was undone after its first run. The replica still stopped in the test above, extended to restarts and replacements. Five tests of twins failed, in at least one because a sound recovery came too late.
Seed 28 of `forks.rs` ended in a shard that waited for an operator. None of these was traced.

**The first versions of the fix** had three faults. They believed a `Superseded` at once. They took a peer's agreement from before the fork as a reason to stop. And they asked the others anew at every accusation,
so that two simulated seeds were busy without end.

## Review

Two model reviews each got a stale read from that attempt. At a tolerance of 0, a clone of `A` committed beside `C`, and `C` restarted. Without the attempt its first question stops `A`.

- A leader counted as catching up, so it dropped the question for ever, and its next write forked the shard. That was mended: a replica with a commit since its own start doubted nobody.
- `A` and `B` had just recovered, and had no such commit. While they dropped the question they elected a leader. Its first block forked the shard, so they never believed `C`, and went on serving.

Clones are outside the promises at that tolerance, but a wait is the lesser bug. So the attempt and its mend were undone, and the tests that needed them went too.
`a_leader_that_has_a_twin_stops_at_once_on_the_word_of_a_restarted_peer` and `so_does_a_process_that_has_a_twin_and_no_commit_since_its_start` keep the two cases. Each failed with the attempt.

A further model review compared `protocol/src/group` with its state before the attempt. Nothing of the attempt is left: what differs belongs to the fixes of confirmations and unsafe recoveries.
