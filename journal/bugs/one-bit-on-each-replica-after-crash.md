# One flipped bit on each replica after a power cut stops the shard for good

Status: fixed.

## How it showed

After a power cut each replica had one flipped bit in its newest table, each in another key, and all logs were intact. The shard never served again, although two sound copies of every key existed. No answer was wrong.

## Cause

Replicas checkpoint at different places, and each stops its replay at its own damage. The one with the latest checkpoint needs a patch from a peer that has come as far. The others need its snapshot, which it cannot send while a table is damaged.

## Fix

A replica whose applier waits for a repair shows its backlog to the threads that answer peers (`crates/disk/src/look_ahead.rs`). Asked for a patch from further on, such a thread replays that many deliveries in memory, while the store stands still.
If the backlog is too short, it asks the replica for more of the committed log. The store itself never skips a write.

A decided transaction's writes to a key depend only on that key. So a transaction that meets damage is run again key by key, and each run must give the logged outputs. A key for which that fails is unknown from then on, and a range that may hold
one of its records is refused (`crates/data/src/execute/scratch.rs`). Once the newest replica has its patch, it rewrites its table, and the others take its snapshot.

## Test

- `testing/sim/tests/sim/damage.rs`: `replicas_that_each_meet_other_damage_in_their_replay_repair_each_other`, `no_patch_is_worked_out_for_a_key_that_the_replay_cannot_read`.
- `crates/storage/src/store/tests/repair.rs`: `a_patch_from_a_replay_in_memory_leaves_out_no_key`.
- Every storage run replays each delivery in memory with one key unreadable, and compares the writes with the real ones (`testing/sim/src/check/scratch.rs`). Those runs damage only a minority of a shard's disks.

## Cost

Only for a replica that is stuck: memory for the backlog and its writes, and a replay for each request.

The shard still waits if the backlog has a `FLUSHALL`, if the hole is in the expiry index, or if on each peer a key that cannot be read lies within the hole's range.

## Attempts that failed

Letting the applier skip what it cannot read ends the wait, but loses acknowledged writes.
