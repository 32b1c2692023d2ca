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
