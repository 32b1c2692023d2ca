# Deleting keys with long names stopped a full shard

Status: fixed. A model testing the promises found it.

## How it showed

A shard with disks of 1,100 MiB was filled with keys whose names had 1,000 bytes. After plain `DEL`s of a quarter of them no byte was free, and even `GET` was refused. It was still so after 7 minutes.

## Cause

A delete stores the name twice, in a tombstone and in a deletion record that is kept for 5.5 minutes. A full shard took deletes at any pace, as if they took room only in the log. In the end no checkpoint and no purge fitted.

## Fix

A disk is **depleted** while it has less than half its margin besides what a purge needs. A full shard's leader with such a disk runs each delete before it proposes it. It goes on with a flush, a collection that has pages, and whatever frees
about 16 times what it stores. Others may store 256 KiB in all, and are then refused until room has come back. Expiry takes the same path.

Only the leader's disk counts, so a follower with much less room can still run out. And a purge rewrites only tables that are dead by a 64th, so small deletes that are spread thinly over a large store may not bring room back.
The shard then goes on reading, and takes those other deletes.

## Test

`deleting_keys_with_long_names_does_not_stop_a_full_shard` on real processes, and `deletes_that_free_little_wait_while_the_disk_is_depleted` in the simulator, with a mutant.

## Cost

On a full shard, deletes of small values can be refused for minutes, and so can reads of such keys once they have expired.
