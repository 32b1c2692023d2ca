# A preempted event loop could show a key after its end

Status: fixed.

## How it showed

It was found by reading, and then staged in the simulator. A `GET` that was sent 10 ms after a key's end got its value. It was not seen on real processes.

## Cause

A turn reads its clocks, and only then takes its own clients' requests from the admission queues. Other threads go on filling those. If the loop's thread lost its core in between,
it served the requests that had come meanwhile at the earlier time. So a key could be seen, or a `PTTL` be too high, by as long as that preemption. Peers' messages are gathered before the clocks are read.

## Fix

A turn leaves a request in its queue if that was queued after the turn's time. The next turn is then due at once.

## Test

`a_turn_that_is_preempted_does_not_serve_a_later_request_at_its_own_time` in `testing/sim/tests/sim/expiry.rs`.

## Cost

One comparison for each request, and another turn for the few that come in that gap.
