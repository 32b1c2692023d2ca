# Five replicas have no leader if the only one that reaches a majority lags

Status: open.

## How it showed

In 2 of 1,257 draws of the sweep for [a broken link](five-replicas-with-a-broken-link-can-have-no-leader.md), before and after that fix. It needs no slow disk. `s0b` misses a write. Then the leader and one more replica die,
and the link between the two that have the write is broken. Requests are refused until the link or a replica is back, and nothing is lost.

## Cause

The most recent log wins an election, as in Raft. The replicas that have it reach no majority, and the one that does cannot catch up without a leader.

## Fix

None yet. A candidate could copy the most recent log among its promises, as in classic Paxos. That changes the part of the protocol that protects commits.

## Test

`five_replicas_serve_although_the_only_one_that_reaches_a_majority_lags`, in `testing/sim/tests/sim/slow_disks.rs`, is expected to fail.

## Cost

None.

## Attempts that failed

None was made.
