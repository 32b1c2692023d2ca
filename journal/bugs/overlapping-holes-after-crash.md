# After a power cut, damage on every replica can still stop a shard

Status: open.

## How it showed

It was found in the review of [the fix for one flipped bit on each replica](one-bit-on-each-replica-after-crash.md). Two replicas cannot read one key, which their replay needs. The third has it sound, and has the latest checkpoint.
But it has a damaged block of other keys, whose range spans that key. Every value is on some disk or in the logs, yet the shard never serves. No answer is wrong, and no file is given up.

## Cause

A patch is a whole range. A peer refused it if the range might hold a key that its own replay could not read, which is so of any range of the expiry index. It also refuses if its backlog has a `FLUSHALL`.
The replica that is ahead then stays damaged, and so cannot send the snapshot that the others need.

## Fix

In part. A hole lies in a run, which holds only keys that were written after the run began. A request has always said that older keys may be left out.
So a peer whose store stands before that point now replays up to it, and from there notes what is written and what is unknown anew (`Scratch::mark`). The patch is those writes alone.
A key that it cannot read no longer matters unless its log may have written it since the run began. The replica that asks is unchanged, and so are the messages.

The shard still waits in these cases:

- The key that no peer can read was also written in the damaged run, even if a later run has a sound version.
- The peer's own damaged run is about as old as the hole, and overlaps it. Asking several peers for parts of the range would help, and was not built.
- The damaged run came from a compaction, and so reaches back to a write of that key. In the expiry index any unknown key counts.
- The peer's backlog has a `FLUSHALL`.

## Test

- `testing/sim/tests/sim/damage.rs`: `replicas_repair_each_other_although_their_holes_overlap` catches four mutants.
  `replicas_repair_each_other_although_a_hole_had_a_key_that_no_peer_can_read` shows the first case above, and is expected to fail.
- `crates/data/tests/parts/scratch.rs`: `after_a_mark_every_change_is_told_or_its_key_is_unknown`, over random backlogs.
- One storage run in five ends with damage that is placed to overlap (`testing/sim/src/power_cut.rs`). 4,000 seeds made 70 patches of the new kind, of which 7 would have been refused before.
  One seed failed, on an expired `WATCH`. It makes no such patch, and fails without this change too. Three planted bugs were found:

  | The patch | Seeds that fail |
  | --- | --- |
  | lacks the run's first write | 8 of 400 |
  | leaves out an unknown key that was written again | 10 of 2,000 |
  | hides the unknown key's older record | 1 of 2,000 |

## Cost

None.

## Attempts that failed

[Sending a snapshot with holes](last-live-copy-damaged.md) can make a sound copy useless for good.

A patch with exceptions was not built. The replica that asks would have to prove that a later run hides each such key, and raise its horizon to that run, which can block its other repairs.
And an unknown collection stands for pages and elements that nobody can list.

## Review

A second reader tried to make the partial fix lose or change a value, and failed.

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
