# A steady leader could miss a follower's longer keep_tokens

Status: fixed.

## How it showed

In the simulator, with a `rollback_tolerance` of 0, only one replica had the longer time, and was not heard while the leader restarted and was elected. It then followed as usual, but tokens were forgotten after the shorter time.
A resend got `EXPIRED`, and did not run again. With three replicas and the default tolerance it could not be staged.

## Cause

The setting was only in the header of a group's messages, and acks have none.

## Fix

The answer to a ping has it too. A leader pings each follower in turn.

## Test

`a_leader_learns_the_longer_time_of_a_replica_that_missed_its_election` in `testing/sim/tests/sim/time.rs`.

## Cost

About 4 bytes in each such answer; the wire format changes.

## Attempts that failed

None.

## Review

The test fails without the fix, also after the answer to a ping was moved into `Context`. Pings were counted for a minute. An idle leader pings every follower, and so does a busy one among three replicas.
Among five, a strictly periodic load kept all pings from the last follower, since only the first five messages after a pause can carry one. The leader then learns that follower's setting only when the load varies.
