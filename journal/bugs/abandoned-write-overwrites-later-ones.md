# A node that comes back commits a write that its client has abandoned, over later ones

Status: fixed.

[Stamps](../stamps.md#earlier-bugs-and-their-tests) have since replaced the checks for silence, and their tests.

## How it showed

`SET fare 100` got no reply from a node that was cut off or paused. The client closed the connection, and set the fare to 100 and then 150 through another node. When the first came back, the fare was 100.

## Cause

The delegate resent a write for as long as it had no outcome. A node that woke from a pause ran the input of connections that were long closed.

## Fix

A write without a token has a time limit of about a second, on the monotonic clock, which counts pauses (`protocol/src/time_limit.rs`). A later copy only gets the status of an
earlier one, or a refusal through the log. A connection that is closed, and has been silent both ways for a second by the kernel's `TCP_INFO`, starts no more such writes.

What stays: the write can land for about two seconds after the close. If the network holds back the write and the close alike, the node cannot tell it from a new one.

## Test

- `testing/sim/tests/sim/late_writes/mod.rs`: `a_leader_that_was_cut_off_does_not_resend_its_write`, `a_node_that_was_paused_does_not_resend_its_write`.
- `crates/server/src/frontend/clients/tests.rs`: `the_writes_of_a_closed_and_silent_connection_are_refused_unless_they_have_tokens`.
- The simulator's invariant `AbandonedWrites`, in every seed. The mutants `LateWriteIsProposed` and `TimeLimitLeavesOutPauses`.

## Cost

Such a write is refused if a failover or a stall keeps it from its leader for over a second; it used to commit. A half-closed connection that waits a second for a reply loses its later writes to `REFUSED`.
A connection in use costs up to four more system calls a second. The wire format changes.

## Attempts that failed

None.

## Review

The check for silence was taken out alone, and its test failed. No test noticed if it was left out only before a reply is written; `a_late_reply_does_not_hide_that_its_connection_was_abandoned` now does. The time limit is reviewed in [delayed-write-overwrites-later-ones](delayed-write-overwrites-later-ones.md).
