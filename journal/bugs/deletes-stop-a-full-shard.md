# Deleting keys with long names can stop a full shard

Status: fixed. Followers' disks count from level 3 on. A model testing the promises found it.

## How it showed

A shard with disks of 1,100 MiB was filled with keys whose names had 1,000 bytes. After plain `DEL`s of a quarter of them no byte was free, and even `GET` was refused. It was still so after 7 minutes.
It is a race with the purge: 0.2.0 held in two runs, and refused `DEL` for a minute with 1 MiB free in a third.

## Cause

A delete stores the name twice, in a tombstone and in a deletion record that is kept for 5.5 minutes. A full shard took deletes at any pace, as if they took room only in the log. In the end no checkpoint and no purge fitted.

## Fix

A disk is **depleted** while it has less than half its margin besides what a purge needs. A full shard's leader with such a disk runs each delete before it proposes it. It goes on with a flush, a collection that has pages, and whatever frees
about 16 times what it stores. Others may store 256 KiB in all, and are then refused until room has come back. Expiry takes the same path.

With one replica the case above now deletes every key, with one pause of under two minutes.

At first only the leader's disk counted. With three disks of 96 MiB, a test then failed in three runs of five. In the two that were read, one follower had run out, or both.
So a full replica now tells its peers whether it is depleted (`Health::Depleted`), at once when that changes. The leader also holds deletes back if the replicas that are up and not depleted are no majority.

**What is left.** One follower of three can still use up its reserve, as under [writes](../full-disks.md#who-refuses). The shard then serves without it until it has room.

A purge rewrites only tables that are dead by a 64th, so small deletes that are spread thinly over a large store may not bring room back.
The shard then goes on reading, and takes those other deletes.

## Test

In the simulator, `deletes_that_free_little_wait_while_the_disk_is_depleted` and the two tests after it have a mutant each.

On real processes, `deletes_of_long_names_leave_room_to_followers_that_have_less_than_their_leader` leaves both followers 6 MiB, and deletes about 40,000 such keys.
With the followers' word ignored, a request hung for two minutes in both runs that were followed to their end. With it, 12 runs of 12 deleted every key. One follower ran out in each, and was healthy again after the final `FLUSHALL`.

## Cost

On a full shard, deletes of small values can be refused for minutes, and so can reads of such keys once they have expired.
A full replica sends its peers one more message four times a second.

## Attempts that failed

These were considered, and not built:

- Going by the followers' word of their slack. Tokens can use that up for long.
- Waiting for every depleted follower. One with a smaller disk may stay so for good, and would hold up the very deletes that give the shard room.
