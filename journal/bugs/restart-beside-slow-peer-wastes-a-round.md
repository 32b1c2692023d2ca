# A restart beside a peer whose saves take just over a second took eight of its saves

Status: fixed.

## How it showed

Once [only saved answers counted](confirm-loses-write-after-hung-disk.md), the test of a restart beside a slow log missed its limit of 5 s, and the limit was raised.
With saves of 1.1 s the recovery took 7.7 s, and with 1.55 s it took 12.5 s.

## Cause

An answer may wait for two saves, and a round had 2 s. So the first attempt timed out, and the recovery started over.

## Fix

The first attempt at a round has 4 s. Those recoveries now take 3.3 s and 4.8 s, and the test has its old limit again.

## Test

`testing/sim/tests/sim/stalls.rs`: `a_restart_beside_a_peer_whose_log_is_slow_ends_by_itself`. The doubling has its own, `and_so_does_one_beside_saves_that_outlast_a_round`.
Since [slow disks keep their leader](slow-disks-leave-a-shard-without-a-leader.md), the first passes with the former time too, and `and_it_wastes_no_round_beside_saves_of_three_seconds` does not.

## Cost

If a peer that is needed fails in the midst of a round, the recovery starts over after 4 s instead of 2 s.

## Attempts that failed

The longer round alone. Beside a disk that had only just hung, the status named `confirm-not-restored`, and then for the rest of that round only "waiting for s0b to answer",
which failed a cluster test. Every round now reports the same reasons as the first (`it_says_so_in_whichever_round_the_peer_falls_silent`).

## Review

The test fails with the former time. Its limit is the original one again, and the slower saves have a test of their own. One doubling fewer had also halved [the wait for a slow block](slow-block-is-never-copied.md), which is corrected there.
