# After a power cut, damage on every replica can still stop a shard

Status: open.

## How it showed

It was found in the review of [the fix for one flipped bit on each replica](one-bit-on-each-replica-after-crash.md). Two replicas cannot read one key, which their replay needs. The third has it sound, and has the latest checkpoint.
But it has a damaged block of other keys, whose range spans that key. Every value is on some disk or in the logs, yet the shard never serves. No answer is wrong, and no file is given up.

## Cause

A patch is a whole range. A peer refused it if the range might hold a key that its own replay could not read, which is so of any range of the expiry index. It also refused if its backlog had a `FLUSHALL`.
The replica that is ahead then stays damaged, and so cannot send the snapshot that the others need.

## Fix

In part. A hole lies in a run, which holds only keys that were written after the run began. A request has always said that older keys may be left out.
So a peer whose store stands before that point now replays up to it, and from there notes what is written and what is unknown anew (`Scratch::mark`). The patch is those writes alone.
A key that it cannot read no longer matters unless its log may have written it since the run began.

Later, patches got gaps (`crates/storage/src/store/gaps.rs`). The argument for a patch holds for each key by itself, so a hole may take its keys from several:

- A peer no longer refuses for its own damage. It sends what it knows, and names its holes in the range and the keys that its replay could not work out. The replica that asks takes each key from the first peer that knows it.
- For a key that no peer knows, it makes a patch from its own last checkpoint (`local_patch`). That works if a newer run has the key, or if the damaged table's hash index shows that it never had it.
  The key's header lists the pages that count, and a lost entry of the expiry index is made anew from the key's deadline.
- The replay in memory goes on after a `FLUSHALL`, and knows a key again after a write that does not read it, such as `SET`.

Nothing is used until the whole hole is accounted for, so the shard never moves on without a key. A local patch raises the horizon to the last checkpoint, so its table is rewritten last,
and not while another hole of that space has no patch.

A peer that was stuck on a damaged token just after it had applied a `FLUSHALL` also refused, until a checkpoint that never came. A flush takes away only versions from before it, so the peer now
shows any state from the flush on (`Memtable::history`). For tokens that is as before. For the other spaces memory has all records, and no run is read.

Since then tables have got [parity](../parity.md), [also those of 0.2.0](old-tables-lack-parity.md), so a flipped bit or a bad sector makes no hole. With wider damage on every replica, the shard still waits in these cases:

- The hole had the last write of a record, and every peer's replay needs a damaged record to work that out. After an `APPEND` the value is on no disk. After a `DEL`, or for one page of a collection whose other page the peers lack, it could be worked out, but is not.
- Some range lies in a hole on every replica, in runs whose times overlap. Nobody can then list the keys that it had, even if each has a sound version somewhere.

Neither was fixed. To serve in the second case is to guess that no key is missing, which could answer wrongly. Replaying a `DEL` without its record would end only a part of the first.

## Test

- `testing/sim/tests/sim/damage.rs`: `replicas_repair_each_other_although_their_holes_overlap`, `replicas_repair_each_other_although_a_hole_had_a_key_that_no_peer_can_read`,
  `a_key_that_no_peer_can_read_is_known_again_once_it_is_overwritten`, `a_flush_in_the_backlog_does_not_block_a_patch` and `a_key_that_no_peer_can_read_does_not_block_the_repair_of_the_expiry_index` catch nine mutants.
  `replicas_repair_each_other_although_a_hole_had_the_last_write_of_a_key_that_no_peer_can_read` shows the first case above, and
  `replicas_repair_each_other_although_one_range_is_in_a_hole_on_all_of_them` the second. Both are expected to fail.
- `crates/storage/src/store/tests/repair.rs`: `a_hole_is_filled_from_peers_that_each_have_a_part_of_it` and the tests after it.
  `patches_with_gaps_never_add_up_to_a_wrong_value` damages three stores at random, and held for 3,000 seeds.
  `a_peer_that_has_applied_a_flush_and_not_saved_it_sends_a_patch` and the two tests after it cover a flush that is only in memory.
  `stuck_replicas.rs` held for 2,000 seeds with more flushes, in which peers sent 269 such patches.
- `crates/storage/src/store/tests/stuck_replicas.rs` has three damaged stores replay real transactions and repair each other.
- `crates/data/tests/parts/scratch.rs`: `after_a_mark_every_change_is_told_or_its_key_is_unknown`, over random backlogs with flushes.
- One storage run in five ends with damage that is placed to overlap (`testing/sim/src/power_cut.rs`). Where the damage lies as planned, the shard must heal by itself. 15,000 seeds had 453 such healings, and no wrong value.
  It may wait only if the replica ahead has also lost its whole disk at that restart. Without local patches 6 seeds of 2,000 fail, and without the replay of a flush 1.
- Real processes, where two replicas cannot read one key and the third is damaged in its expiry index and its deletion records: without gaps the shard waited in 3 runs of 3.
  With them 7 of 7 healed within 11 s and gave every value, also after the third was killed. With a random block of its newest table of keys damaged as well, 6 runs of 11 healed.
  In the others that block probably overlapped the peers' holes, which is the second case above, but that was not checked. The script was not kept.

## Cost

Peer protocol 16. While a repair is stalled, peers read and send their part of the range for each request, where they used to refuse at the first hole.

## Attempts that failed

[Sending a snapshot with holes](last-live-copy-damaged.md) can make a sound copy useless for good. Serving the known part of a hole would let the shard move on in the same way, and was not built.

Nor was counting the hash index's entries for a damaged block, to prove that all its keys have been found. Its tags have 16 bits, so a lost key could pass for a known one.

## Review

### Before patches had gaps

A model review tried to make the first part of the fix lose or change a value, and failed.

- No run holds a row older than its `since`. A flush takes it from the last checkpoint, a compaction takes the least of its inputs, and a repair lowers it to the patch's.
  A purge only removes rows, and a snapshot copies it. A sound peer whose checkpoint is at `since` has always sent just such a patch.
- Only a step that writes a key changes its pages, its deadline entries or its deletion record, and expiry is such a step. The exception is `FLUSHALL`, which ends the replay.
- Sequence numbers count deliveries, so timestamps play no part. With `since == now` the run begins with the first delivery of the backlog.
- A peer whose backlog is too short answers "later". One whose store is past `since` answers as before.

These experiments were not kept:

- 574 random histories of three stores, with partial compactions, purges, flushes, snapshots and 29,000 repairs, for which peers made 16,000 replays with a mark and 1,000 with `since == now`.
  Every value was right, and no run had an older row. A planted bug was found at once.
- 150,000 random backlogs with expiry, `ADD`, collections, batches, and times and timestamps out of order. For every known key the replay told exactly the real writes after the mark, also those that change nothing.
  In 18,000 of them a key was unknown before the mark.
- Real processes, where two replicas cannot read one key and the third has damage in all its newer tables. Without the fix the shard waited in 3 runs of 3.
  With it, 13 runs of 18 healed and gave every value under each leader that was tried. In the other 5 one table stayed damaged and the shard waited.
  That was a small table written last, probably by a compaction of the expiry index. No answer was wrong.

### With gaps

Another model review tried to make gaps, local patches and the longer replay lose, change or bring back a value, and failed.

- A key that is in the gaps of all answers always lies in a shared range or belongs to a shared owner, so a local patch sees it.
- A local patch trusts the hash index only as far as any lookup does. A bucket that fails its checksum counts as "may have had it".
- What a local patch leaves out is a page that is not in use or a stale entry of the expiry index, as after a compaction, and it raises the same horizon.
  No test showed that it does. `a_version_that_was_taken_from_a_newer_run_does_not_reach_a_peer_that_is_behind` now does.
- A blind write of a collection writes every page that it uses. A deletion record is read only for a missing key, and whatever deleted that wrote the record.
- Entries of the expiry index no longer hold a time, so one that is made anew equals the lost one.

The experiment of `stuck_replicas.rs` has strings, hashes, lists, deadlines, deletions and flushes, and damage in blocks and hash indexes of four spaces. Stores go on, save, compact and are damaged
between two answers, and restart or install snapshots between repairs. 15,000 seeds filled 144,000 holes, 12,800 of them with a local patch. Every read and every replay was right.
It found 8 of 10 planted bugs, and directed tests find the other two. The test keeps 12 seeds.

The simulator's check had allowed a wait whenever any replica had lost its disk. That was too wide. The wait in the seed that was traced had nothing to do with holes: after a power cut beside an empty disk the shard
asks for `confirm-not-restored`. The phase now makes that statement, as the liveness phase does, and the shard must then heal. 16,000 seeds pass so, with 485 healings. No older check was weakened.

A reply is trusted once its checksum holds. A peer that made up rows or gaps on purpose could still stop the node that asks, or give it wrong values.

### A flush that is only in memory

A further model review tried to make these patches lose, change or bring back a value, and failed.

- For a space that a flush empties, the patch is the one that the peer would send had it saved a checkpoint at that number. So the replica that asks meets nothing new.
- The window ends where that replica stands, so one that is before the flush gets no such patch. One that has applied it and not saved it drops the damaged run before the patch could go to disk.
- A flush keeps each token's last version with its number, which is all that a state from the flush on needs. Deletion records are flushed like keys.
- A flush announces itself before it touches a stripe, and `history` looks for it last. Checkpoints and snapshots wait meanwhile.

Two experiments were not kept. Both had keys, tokens and deletion records, and flushes anywhere in a write, also several. In one, two threads asked for random windows while the store wrote, froze, saved and purged,
and each patch was compared with a model (3,000 seeds). In the other, two stores at different places installed snapshots and repaired 49,000 tables. Every value was right.
The first found all of six planted bugs. The tests of flushes find five. The sixth, a patch that does not say that it is complete, changed no value in the second experiment.
