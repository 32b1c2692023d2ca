# An abandoned write overwrote later ones if its client's close waited behind it

Status: fixed.

[Stamps](../stamps.md#earlier-bugs-and-their-tests) have since replaced the checks for silence, and their tests.

## How it showed

By reading, and then on real processes. A node was paused. A client sent it `SET k old` and 3,000 more writes, got no reply, closed the connection, and set `k` to `new` through another node.
When the first node woke five seconds later, `k` became `old`. One `SET` of 300 kB did the same. The network had no fault.

## Cause

A node starts no write without a token from a connection that is [closed and silent](abandoned-write-overwrites-later-ones.md). But TCP delivers a close only after all the data before it. Once the
node's receive buffer was full, the close waited in the client's kernel, and the connection looked open. No pause is needed: a node also stops reading a long pipeline whose first request is stuck.

## Fix

A connection that has been silent for a second, with 8 KiB or more of unread input, is in doubt. So is one that has read that much in a turn that took a second, since the read ends the silence.
A closed socket answers data with a reset. So after its next reply the connection waits for 250 ms,
and goes on only if it is still open. If there is no reply to send, its next write without a token is refused, which makes one (`server/src/frontend/tokenless.rs`).

A close or a reset that the network loses is [a bug of its own](lost-close-lets-a-write-land-late.md).

## Test

`crates/server/src/frontend/clients/tests.rs`: `a_close_that_waits_behind_unread_input_lets_no_write_through`, with and without a stuck request,
`a_pause_just_before_a_read_does_not_hide_a_close_behind_the_input` and `a_silent_connection_that_is_still_open_goes_on_after_a_probe`. All fail without the fix.
On real processes `k` now stays `new` in both cases. A live client that pipelined 150,000 writes through a pause of 2 s had one refused if the pause came before the first, and none otherwise.

## Cost

After a stall of a second, a live connection with that much unread input waits 250 ms longer. If no reply was due, its next write without a token gets `REFUSED`, and so do the `ASYNC` ones that are read with it.
That can also hit a script which runs for over a second at the head of a long pipeline. No format changes.

## Attempts that failed

None.

## Review

On real processes, with and without TLS, a paused node got eleven forms of write on connections that then closed: small and large, in blocks, scripts and `ASYNC` units, and before or after 3,000 others. None overwrote a later write.
Live clients sent 20,000 blocks of two shards through two pauses, one of them half closed, and one with a receive buffer of 4 KiB that it did not read for 6 s. Each block was applied wholly and in order, or refused.
`redis-cli --pipe` loaded 500,000 keys without an error on a machine with two to three runnable threads for each core.

By reading: with an injected delay, a connection in doubt could wait for ever, if its last delayed output left between its turn and its flush. A connection that waits is now always polled again.

The change had also narrowed promise 4, to leave out a lost close. The promise has its former words again, and [the cases that broke it](lost-close-lets-a-write-land-late.md) are fixed or listed as open.
