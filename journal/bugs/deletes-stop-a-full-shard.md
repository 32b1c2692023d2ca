# Deleting keys with long names can stop a full shard

Status: open, where followers run out of room before their leader. A model testing the promises found it.

## How it showed

A shard with disks of 1,100 MiB was filled with keys whose names had 1,000 bytes. After plain `DEL`s of a quarter of them no byte was free, and even `GET` was refused. It was still so after 7 minutes.
It is a race with the purge: 0.2.0 held in two runs, and refused `DEL` for a minute with 1 MiB free in a third.

## Cause

A delete stores the name twice, in a tombstone and in a deletion record that is kept for 5.5 minutes. A full shard took deletes at any pace, as if they took room only in the log. In the end no checkpoint and no purge fitted.

## Fix

A disk is **depleted** while it has less than half its margin besides what a purge needs. A full shard's leader with such a disk runs each delete before it proposes it. It goes on with a flush, a collection that has pages, and whatever frees
about 16 times what it stores. Others may store 256 KiB in all, and are then refused until room has come back. Expiry takes the same path.

With one replica the case above now deletes every key, with one pause of under two minutes.

**What is left.** Only the leader's disk counts. With three disks of 96 MiB, a test of this failed in three runs of five, and was not kept. In the two that were read, one follower had run out, or both. Followers would have to tell their leader, which takes a new message.
The word of their slack will not do, since tokens can use that up for long.

A purge rewrites only tables that are dead by a 64th, so small deletes that are spread thinly over a large store may not bring room back.
The shard then goes on reading, and takes those other deletes.

## Test

`deletes_that_free_little_wait_while_the_disk_is_depleted` in the simulator has a mutant. `deletes_that_free_little_wait_while_both_followers_are_depleted` is expected to fail.

## Cost

On a full shard, deletes of small values can be refused for minutes, and so can reads of such keys once they have expired.
