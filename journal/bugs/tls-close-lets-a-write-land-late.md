# A write landed late if its client closed only the TLS session

Status: fixed.

## How it showed

On a locked cluster, a client sent `GET fare` and `SET fare 100` to a paused node, then sent TLS's `close_notify`, and kept its socket. Another set the fare to 150. When the node woke 8 s later, the fare became 100.
No packet was lost. Stock redis-py on uvloop closes that way.

## Cause

The node asked only the kernel whether a connection was closed. That socket was open, and acknowledged the probe.

## Fix

[Stamps](../stamps.md). A stamp is renewed only as far as the stream has been read, so the alert counts like any close. The node reads ahead to find one that waits behind other input.

## Test

`no_write_lands_after_a_pause_of_its_node_with_tls` and `no_write_lands_behind_a_long_pipeline_that_never_stalls_with_tls`, in `crates/cli/tests/cluster/late_writes.rs`. In the second, the alert waits behind 15 MB.

## Cost

See [stamps](../stamps.md#cost).

## Attempts that failed

None.
