# A steady leader could miss a follower's longer keep_tokens

Status: fixed.

## How it showed

In the simulator, with a `rollback_tolerance` of 0, only one replica had the longer time, and was not heard while the leader restarted and was elected. It then followed as usual, but tokens were forgotten after the shorter time.
A resend got `EXPIRED`, and did not run again. With three replicas and the default tolerance it could not be staged.

## Cause

The setting was only in the header of a group's messages, and acks have none.

## Fix

Acks have it too.

## Test

`a_leader_learns_the_longer_time_of_a_replica_that_missed_its_election` and `and_so_does_one_whose_periodic_load_keeps_its_pings_from_that_replica` in `testing/sim/tests/sim/time.rs`.

## Cost

About 4 bytes in each ack; the wire format changes.

## Attempts that failed

Putting it in the answer to a ping. Only the first five messages after a pause can carry a ping, so a strictly periodic load can keep all pings from a follower.

## Review

A first review counted the pings, and a second staged the consequence: with five replicas and writes of three shards every 10 ms, or three replicas and five shards, a resend got `EXPIRED` early.
It did not run again, since `SENT` is required. Hence the present fix, without which both cases fail.

Such a load also [kept the leader from comparing](periodic-load-hides-a-wrong-clock.md) that follower's wall clock with its own.

Another model review covered the change to acks, and found no fault.
