# A wrong wall clock kept a locked node from its peers

Status: fixed.

## How it showed

A node whose clock had fallen back to 1970, or jumped to 2100, rejected every certificate. After a power cut its shard stayed down.

## Cause

Certificates were checked against the wall clock.

## Fix

A node checks them at a fixed time in 1976, which all of the authority's cover: when it dials, when it accepts, and when it loads its own.

## Test

`locked_nodes_accept_each_other_whatever_their_clocks_say`, in the cluster tests' `surroundings.rs`.

## Cost

A certificate never expires among nodes. It still does for clients, after 20 years. A replaced server's is refused as before.

## Attempts that failed

None.

## Review

The test fails if the handshakes use the wall clock, and the first case holds on real processes. No other check of a certificate in a node reads the clock.
The `skein` command still needs a clock that is not past the certificate's end.
