# One flipped bit on the last live copy stops the whole shard

Status: open.

## How it showed

One replica was paused under load, a second died, and the leader had one flipped bit. Two of three ran, but the shard refused every key until the dead one was back. Nothing was lost, and no answer was wrong.

## Cause

A damaged table cannot be sent in a snapshot. So the replica that lags gets none, and never acks. It is also too old to supply the patch.

## Fix

None yet. A wrong one would turn this wait into a loss.

## Test

`testing/sim/tests/sim/damage.rs`: `once_that_log_is_dropped_the_shard_waits_for_the_dead_replica_and_loses_nothing` shows that the wait is safe.
`testing/known-bugs/last-live-copy-damaged.py` is expected to fail.

## Cost

None.

## Attempts that failed

An attempt has been made, and is held back until it has been reviewed. The sender sends its damaged tables, marked as such, and the block checksums give the receiver the same holes. The receiver takes them only if the shard has no majority
without it, and if it cannot supply a patch even after applying all of its log. It first leaves a copy of its log and store in quarantine.

The danger is that the shard then moves on. The dead replica, which has the last sound copy, comes back far behind, and its patch must still be good.
