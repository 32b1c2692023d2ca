# Requests for moving slots wait for several commits

Status: open. Models [measuring resizing](../resizing-stalls.md) found it.

## How it showed

Bookings stalled for up to 170 ms, although no node paused and no trace was slow.

## Cause

At the end of each piece its slots are sealed. A request for them is turned back and tried again, so each attempt is quick. A piece often has over 1% of the traffic, and so shows in the p99.

Eight moves of 2,048 slots between two shards in memory, at 3,000 bookings a second, paused for 19 to 34 ms. The usual p99 of a tenth of a second was 14 ms. That of each flip's tenth was 14 to 22 ms more than its pause.
So a stall is a pause plus a booking. The earlier run, with pauses of up to 62 ms, was not repeated.

With the same nodes overloaded on one core, the pauses were 240 to 606 ms, since each step waits in the shard's queues. That reaches a request's deadline. The copy also takes time that the shard does not have.

## Fix

None. The seal, the last load and the flip must commit one after another, or a new leader could flip what is not in its log. Smaller pieces would delay fewer requests each, and make more pauses.

## Test

`moves::a_write_to_a_moving_slot_takes_at_most_twice_as_long` in the simulator is expected to fail. That write takes 22 message delays.
