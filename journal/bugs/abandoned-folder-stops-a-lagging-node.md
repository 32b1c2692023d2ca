# A replica that lags behind a restore believes the epochs of an abandoned folder

Status: open.

## How it showed

It is what is left of [a wider bug](abandoned-folder-stops-sound-nodes.md), and was found by reading that fix. In the abandoned history, `s0a` and `s0b` started with a wall clock that was ahead of the one at their present start.
`s0b` has no commit of the restored shard yet when `s0c` starts on its folder from before the restore. `s0b` exits with "another process has started as s0b". If it is still recovering, it passes the epoch of `s0a` on instead, and that one may exit.
No commit is lost. Start those nodes again, and empty the folder. The shard may then ask for `skein confirm-not-restored`.

## Cause

Epochs were set aside only if the receiver's own committed log contradicted the sender's. A log that ends before the fork contradicts neither history.

## Fix

In part (`group/claims.rs`). A peer that has not recovered, and knows of more commits, may claim that a replica other than its own has a later process. Its questions and answers are then dropped while the receiver catches up,
while another peer's committed log contradicts the sender's, and for a second in any case. Only the sender's own epoch is taken from them. A recovery waits meanwhile, unless a majority serves.
And a replica that has not recovered no longer sends `Superseded`, which carried its epochs without a history.

**Why it is safe.** It only drops messages and makes recoveries wait. A dropped answer does not count, and a dropped question gets none, so every answer that counts still brings all of its epochs.
Taking the sender's epoch shuts out only that sender's former processes, as the whole message would have. Safety never rested on `Superseded`, nor on a former process's stopping.

**What is left:**

- The replica lags, and hears nobody but the folder for a second.
- The folder knows of no commit after the backup. It is then an old disk that [knows of a dead process](../epochs.md#when-it-fires-wrongly), and contradicts nothing. The nodes that exit need only be started again.

## Test

In `testing/sim/tests/sim/histories.rs`, `nor_does_it_stop_one_that_lags_and_hears_nobody_else` is expected to fail. `nor_does_it_stop_one_that_lags_behind_the_fork`, `nor_through_one_that_lags_and_recovers` and
`nor_one_that_is_slow_to_catch_up` fail without the fix. With `a_peer_that_is_not_believed_yet_does_not_count_as_absent` they catch four mutants.

In 3,000 schedules of `forks.rs`, a node that was not on an abandoned folder had to stop in 272 before, and in 162 now. Of 76 such schedules that were traced, 71 had a folder without a commit of its own, 3 had a replica that
heard nobody else, and 2 were not explained. 12,000 schedules changed no history. Two ended with most disks counted as lost, as in [the other wait](abandoned-folder-outdates-a-lagging-disk.md), and do so without this fix too (seeds 5307 and 9742).
Also passed: 200,000 fresh seeds, and 4,999 of 5,000 with the real storage. Seed 9002336 ends in a wait for a confirmation, with or without this fix.

## Cost

A recovery takes up to a second longer if only a restarted peer with more commits knows of a third replica's last process. A former process that reaches only recovering peers stops about a second later.
No format changes.

## Attempts that failed

The fix above was meant to close it, and cannot. Nor can any mark that a restore leaves, in a confirmation or in the recovery that follows it. Take a replica that has been down since the backup, and now hears only the folder.
Its disk and its messages are exactly those of a shard that was never restored, and whose third replica is dead. That shard has to go on from the folder, and the replica must know its epochs before it counts its answer.

It could put that off until it has heard enough, which takes a confirmation at the default tolerance. That was not built. It would hold answers whose epochs it does not yet obey, so commits would depend on it.
And a former process would no longer stop on the word of its only living peer, which needs it restarted.
