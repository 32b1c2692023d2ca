# A node that stops resets its connections, which destroys replies to writes that it has applied

Status: fixed.

## How it showed

Clients sent a steady stream of `INCR`s on one connection each, as ioredis and Lettuce do, and gave up a connection at its first error. Their node got SIGTERM.
Most connections ended in a reset. Two of 60 had not seen the replies to 5 and to 90 increments that had been applied, which such a library sends again.

## Cause

The node stopped reading, answered what it had read, and closed the socket with input unread. The kernel then resets the connection, and the client's next write fails before it has read the replies.
A node that is being replaced hangs up in the same way.

## Fix

After a write without a token, the node only shuts down its sending side, and closes the socket half a second after the last reply (`frontend/clients/lingering.rs`).
With that, all of 48 connections ended in an orderly close, and none missed a reply.

A slower reader still lost the replies that waited in the node's kernel. A model staged that with 60,010 `INCR`s whose replies were read 5 s after SIGTERM, and got 17,280.
So while replies are unacknowledged, the node now throws away the unread input before it closes. The kernel then delivers them even after the process has ended, and all 60,010 came.

What stays: a stop must end. So replies are lost if they do not fit in the two kernels within 3 s, or if the client sends again after the close and before it reads.

A pipeline that outlasted the second of grace was answered only in part, which a library that resends whole pipelines then repeated. Now a connection whose input is held back is read on, and its further writes without a token are refused.
`a_pipeline_that_outlasts_a_stop_is_answered_to_its_end` in `crates/frontend/src/clients/tests.rs` shows that. Refusing them one a turn, as for their age, got through only 135,000 before the process ended, so the session does it.

## Test

`crates/server/src/frontend/tests.rs`: `a_slow_reader_gets_the_replies_that_a_stopped_node_has_left_with_its_kernel` and `a_node_that_stops_or_is_replaced_does_not_reset_a_connection_that_it_has_just_told_of_a_write`.

## Cost

A node that has just answered such a write takes up to half a second longer to stop, or 3 s if that client keeps sending without reading.

## Attempts that failed

None.

## Review

A node got SIGTERM under 48 clients that sent 1 to 200 `INCR`s at a time, and read their replies up to 0.35 s late. In three runs every connection ended in order, and each had seen every increment that was applied.
The test fails without the lingering.
