# A shard with many huge open transactions elected leader after leader

Status: fixed.

## How it showed

Eight shards lost their majorities during a load of 10,000-key `MSET`s that also touched shard 0. After one short pause of its leader, shard 0 held election after election and served nothing.

## Cause

A new leader takes over all open transactions in one turn, without a heartbeat. Followers gave a busy leader 300 ms, so each was replaced, and the next started over.

## Fix

A replica that replaces a leader whose process still answered asks its followers, in each `Append`, for four times as long as that one had: 1.2, 4.8, 19 and at most 77 s.
It goes back to 300 ms once it has served for 10 s. Failovers for any other reason lengthen nothing.

During the longer wait a follower checks the leader's process again every 75 ms, and no answer buys more than 300 ms. So a leader that is then killed, paused, cut off or restarted is not waited for.

## Test

`a_long_first_turn_does_not_depose_every_leader`, `a_busy_leader_that_fails_or_restarts_is_not_waited_for` and `a_leader_that_has_settled_gets_the_usual_wait_again`, in `testing/sim/tests/sim/detection.rs`.
The mutants `BusyLeadersGetNoLonger` and `OneAnswerBuysTheWholeWait` fail the first two.

## Cost

One byte in each `Append`. Such a failover still takes up to four elections, and the shard serves nothing during the long turn.
A leader whose event loop hangs for good within 10 s of replacing a busy one is replaced later than before.

Other failovers are as fast as before. On one busy machine, the median of nine from the fault to the next commit was 33 ms for a killed leader and 78 ms for a paused one, against 34 and 75 ms at 499dc03.

## Attempts that failed

None.

## Review

Leaders that step down in silence were tried on real processes. They raised the wait to 77 s, and were then waited for. [That is fixed](former-leader-passes-for-a-busy-one.md).
The cases of a leader that is killed, paused, cut off or restarted during a long wait were read, and nothing was found.
