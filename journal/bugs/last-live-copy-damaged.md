# Wide damage on the last live copy stops the whole shard

Status: open.

## How it showed

One replica was paused under load, a second died, and the leader had one flipped bit. Two of three ran, but the shard refused every key until the dead one was back. Nothing was lost, and no answer was wrong.

## Cause

A damaged table cannot be sent in a snapshot. So the replica that lags gets none, and never acks. It is also too old to supply the patch.

## Fix

In part. A table's [parity](../parity.md) mends flipped bits, and up to 16 KiB in a row. The scrub [adds it](old-tables-lack-parity.md) to the tables of 0.2.0. That leaves wider damage.

For that there is no fix yet. A wrong one would turn this wait into a loss. The damaged value is on no running disk, so any fix lets the shard move on without it. Nobody has yet shown how the dead replica's copy then stays usable.

## Test

`testing/sim/tests/sim/damage.rs`: `once_that_log_is_dropped_the_shard_waits_for_the_dead_replica_and_loses_nothing` shows that the wait is safe.
`damage_that_comes_while_the_last_sound_copy_is_away_does_not_make_that_useless` guards against the attempt below.
`testing/known-bugs/last-live-copy-damaged.py` is expected to fail.

## Cost

None.

## Attempts that failed

**A snapshot with holes.** The sender sent its damaged tables, marked as such, and the block checksums gave the receiver the same holes. The receiver took them only if the shard had no majority
without it, and if it could not supply a patch even after applying all of its log. It first left a copy of its log and store in quarantine. The shard then served its other keys after about 5 s, and the dead replica's return healed the rest.

A model review broke it, in the storage simulation. The shard moves on while the last sound copy is away, and a patch is good only from the [horizon](../repair.md) on. Either of these raises both live replicas' horizons past the dead one:

- Their disks are full for 5 s, so that they purge a table. That is likely in the end, since a space with a damaged table collects no garbage.
- Each has one more flipped bit in a newer table, and repairs it from the other.

The dead replica then comes back with a sound copy that nobody can use, and can get no sound snapshot itself. In each case and in all eight schedules, an acknowledged key was still refused five minutes later, and nothing would have changed that.
An operator could only have given up the key, or every write since. Without the attempt the shard waits, and then has everything.

A cure would have to hold the horizon for as long as a hole has no patch, also across restarts, which forget what is damaged. That stops purges and all other repairs, and so trades this wait for others. It was not built.

**Keeping more log** only moves the limit.
