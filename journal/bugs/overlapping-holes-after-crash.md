# After a power cut, damage on every replica can still stop a shard

Status: open.

## How it showed

It was found in the review of [the fix for one flipped bit on each replica](one-bit-on-each-replica-after-crash.md). Two replicas cannot read one key, which their replay needs. The third has it sound, and has the latest checkpoint.
But it has a damaged block of other keys, whose range spans that key. Every value is on some disk or in the logs, yet the shard never serves. No answer is wrong, and no file is given up.

## Cause

A patch is a whole range. A peer refuses it if the range may hold a key that its own replay cannot read. It also refuses if its backlog has a `FLUSHALL`, and refuses any range of the expiry index while some key is unknown.
The replica that is ahead then stays damaged, and so cannot send the snapshot that the others need.

## Fix

None yet. The replica that is ahead could be sent a patch with exceptions, but it cannot tell whether its lost block had a later version of such a key.

## Test

`testing/sim/tests/sim/damage.rs`: `replicas_repair_each_other_although_their_holes_overlap` is expected to fail.

## Cost

None.

## Attempts that failed

[Sending a snapshot with holes](last-live-copy-damaged.md) can make a sound copy useless for good.
