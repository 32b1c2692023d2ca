# One flipped bit on each replica after a power cut stops the shard for good

Status: fixed.

## How it showed

After a power cut each replica had one flipped bit in its newest table, each in another key, and all logs were intact. The shard never served again, although two sound copies of every key existed. No answer was wrong.

## Cause

Replicas checkpoint at different places, and each stops its replay at its own damage. The one with the latest checkpoint needs a patch from a peer that has come as far. The others need its snapshot, which it cannot send while a table is damaged.

## Fix

A replica whose applier waits for a repair shows its backlog to the threads that answer peers (`crates/disk/src/look_ahead.rs`). Asked for a patch from further on, such a thread replays that many deliveries in memory, while the store stands still.
If the backlog is too short, it asks the replica for more of the committed log. The store itself never skips a write.

A decided transaction's writes to a key depend only on that key. So a transaction that meets damage is run again key by key, and each run must give the logged outputs. A key for which that fails is unknown from then on, and the patch
[says so](overlapping-holes-after-crash.md) (`crates/data/src/execute/scratch.rs`). Once the newest replica has its patch, it rewrites its table, and the others take its snapshot.

## Test

- `testing/sim/tests/sim/damage.rs`: `replicas_that_each_meet_other_damage_in_their_replay_repair_each_other`, `no_patch_is_worked_out_for_a_key_that_the_replay_cannot_read`,
  `a_key_that_the_replay_cannot_read_is_not_sent_as_it_was_before`. They catch four mutants.
- `crates/data/tests/parts/scratch.rs` compares the replay in memory with a real one, over random backlogs.
- `crates/storage/src/store/tests/repair.rs`: `a_patch_from_a_replay_in_memory_leaves_out_no_key`.
- Every storage run replays each delivery in memory with one key unreadable, and compares the writes with the real ones (`testing/sim/src/check/scratch.rs`).
  One in four ends with a power cut and damage on every replica (`testing/sim/src/power_cut.rs`).

## Cost

Only for a replica that is stuck: memory for the backlog and its writes, and a replay for each request.

The shard [still waits](overlapping-holes-after-crash.md) if the peers together cannot work out the range.

## Attempts that failed

Letting the applier skip what it cannot read ends the wait, but loses acknowledged writes.

## Review

A model review found no wrong patch, and no lost write. The fix stands without [snapshots with holes](last-live-copy-damaged.md).

- **Read:** the store stands still while its backlog is shown, also when an install fails. Each delivery is one sequence number. Only `MSETNX`, a flush and the point at which an expiry batch stops depend on other keys, and each is refused or taken from the vote.
- **Changed:** a store that contradicted a logged verdict was replayed key by key, as if it were damaged. It now gives no patch (`a_store_that_contradicts_a_verdict_tells_nothing`). And a long replay no longer holds up other requests for patches.
- **Simulated:** the storage runs damaged only a minority of disks, so the power cut above was added. 17,000 seeds made 65,000 replays in memory. One failed, before that phase, in [a wait of the recovery rules](unfinished-fill-outdates-a-sound-disk.md) that has nothing to do with repair.
  With the replayed writes left out of the patch, 2 seeds of 100 fail, so such patches are really used.
- **On real processes:** the first case held 13 times of 13. So did a damaged list, a damaged page of a hash, and a read error that passed during the replay, once each.

Another model review checked those two changes and the new phase, and found nothing wrong. A request that finds the backlog locked gets the answer of a replica that is not stuck, which is a true patch or "later".
A sound store must not contradict a verdict, or patches would be refused for nothing. The simulator's comparison would not notice that, so an assertion was added for one sweep. It held in 2,000 storage seeds, with 7,775 replays for peers.
