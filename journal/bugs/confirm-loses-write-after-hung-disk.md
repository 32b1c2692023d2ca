# A peer whose disk hung forgot a successor that it had answered

Status: fixed.

## How it showed

s0a is cut off and replaced while the disk of s0b hangs. The successor commits a write with s0c. s0b restarts, and after a true statement serves with the old
s0a, without the write.

## Cause

s0b answered the successor from memory, and forgot its fence and epoch in the restart.

## Fix

Every answer to a recovery waits for its save. A round that times out gets twice the time, so that a slow disk can answer.

## Test

`testing/sim/tests/sim/absences.rs`: `a_successor_waits_for_a_peer_that_cannot_save`. `stalls.rs`: `a_restart_beside_a_peer_whose_log_is_slow_ends_by_itself`.

## Cost

A peer that cannot save counts as down, and one that saves slowly delays a restart by several of its saves: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

Without the doubling, a restart beside a disk that needs over a second to save never ends.

## Review

The limit of the test with a slow log had been raised without need. [The cause is fixed](restart-beside-slow-peer-wastes-a-round.md), and the limit is back. An epoch alone causes no save, but the
fence that follows always does. The sequence that showed the bug held again.
