# A PROXY header that came in pieces failed the TLS handshake

Status: fixed.

## How it showed

In [the review of stamps](../stamps.md#review), on a locked cluster.

## Cause

The node looked at a new connection's input once, and left anything but a whole header to the handshake.

## Fix

It reads on for as long as the input can still be a header.

## Test

`a_proxys_header_may_come_in_any_pieces_and_nothing_else_is_read`, in `crates/server/src/net/preauth.rs`.

## Cost

None.

## Attempts that failed

None.
