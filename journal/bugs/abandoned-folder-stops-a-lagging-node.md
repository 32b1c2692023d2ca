# A replica that lags behind a restore believes the epochs of an abandoned folder

Status: open.

## How it showed

It is what is left of [a wider bug](abandoned-folder-stops-sound-nodes.md), and was found by reading that fix. In the abandoned history, `s0a` and `s0b` started with a wall clock that was ahead of the one at their present start.
`s0b` has no commit of the restored shard yet when `s0c` starts on its folder from before the restore. `s0b` exits with "another process has started as s0b". If it is still recovering, it passes the epoch of `s0a` on instead, and that one may exit.
No commit is lost. Start those nodes again, and empty the folder. The shard may then ask for `skein confirm-not-restored`.

## Cause

Epochs were set aside only if the receiver's own committed log contradicted the sender's. A log that ends before the fork contradicts neither history.

## Fix

In part (`group/claims.rs`). A peer that has not recovered, and knows of more commits, may claim that a replica other than its own has a later process. A receiver that has no commit since its own start then drops its questions and answers while it catches up,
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
Also passed: 200,000 fresh seeds, and 4,999 of 5,000 with the real storage. Seed 9002336 ended in [the wait after an unfinished fill](unfinished-fill-outdates-a-sound-disk.md), with or without this fix.

## Cost

A recovery takes up to a second longer, and an unsafe one two, if only a restarted peer with more commits knows of a third replica's last process. If that process has just died, the peer may settle for its answer meanwhile, and
its next round times out: that makes five seconds, and was seen only at a tolerance of 0. A former process that reaches only recovering peers stops about a second later.
No format changes.

## Attempts that failed

The fix above was meant to close it, and cannot. Nor can any mark that a restore leaves, in a confirmation or in the recovery that follows it. Take a replica that has been down since the backup, and now hears only the folder.
Its disk and its messages are exactly those of a shard that was never restored, and whose third replica is dead. That shard has to go on from the folder, and the replica must know its epochs before it counts its answer.

It could put that off until it has heard enough, which takes a confirmation at the default tolerance. That was not built. It would hold answers whose epochs it does not yet obey, so commits would depend on it.
And a former process would no longer stop on the word of its only living peer, which needs it restarted.

## Review

A second reader found one new bug, and mended it. A replica counted as catching up whenever it had a leader, even the leader itself. So it could drop a peer's messages for ever. At a tolerance of 0, a clone of the leader committed beside `C`,
and `C` restarted. Its first question used to stop the old leader. With the fix that one went on: it gave a stale read, and its next write forked the shard. Clones are outside the promises at that tolerance, but this was a step back.
Now a replica with a commit since its own start doubts nobody, as before the fix. `a_leader_that_has_a_twin_stops_at_once_on_the_word_of_a_restarted_peer` fails without that, and catches a mutant.
A replica without such a commit still hears of a twin late, as if the peer had started that much later.

3,000 schedules restarted a whole shard of three or five, at every tolerance, with a replica that lagged and epochs that had spread unevenly. All returned, or one was dead or empty, with confirmations or an unsafe recovery.
Each recovered with its last write, and no process stopped. Where no replica stayed dead, dropping messages cost less than a quarter of a second. About 3% needed a second confirmation, with or without dropping.

The changed tests are as strict as before. The former expected failure had lost its first schedule, in which `B` hears both peers at once. That is back. Both expected failures end if claims are never believed.
Seed 9002336 lost nothing: all three logs ended at the same block. Other changes have since given it another schedule, which passes.
