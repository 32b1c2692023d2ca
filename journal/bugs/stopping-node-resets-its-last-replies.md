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

What stays: a stop must end. So a client that takes longer than that to read its replies can still lose them, and a pipeline that outlasts the second of grace is answered only in part.
A library that resends whole pipelines then repeats that part, as after any lost connection.

## Test

`crates/server/src/frontend/clients/tests.rs`: `a_node_that_stops_or_is_replaced_does_not_reset_a_connection_that_it_has_just_told_of_a_write`.

## Cost

A node that has just answered such a write takes up to half a second longer to stop.

## Attempts that failed

None.

## Review

A node got SIGTERM under 48 clients that sent 1 to 200 `INCR`s at a time, and read their replies up to 0.35 s late. In three runs every connection ended in order, and each had seen every increment that was applied.
The test fails without the lingering.
