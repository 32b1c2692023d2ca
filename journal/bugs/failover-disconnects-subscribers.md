# A failover can disconnect a subscriber that keeps up

Status: open.

## How it showed

In the simulator, 6 of 80 subscribers were disconnected in runs with four failovers each. On real processes, two rolling restarts and two restarts of a whole shard disconnected none.

## Cause

A replica keeps messages only in memory, and after a restart has none from before its checkpoint. If it then leads, it cannot tell a node with an older bookmark whether that has missed any.

## Fix

None. A replica would have to read the latest messages back from its log, or fetch them from a peer.

## Test

`each_message_comes_once_and_in_order_through_failovers_and_moves` in `testing/sim/tests/sim/channels.rs` prints the count. It allows no gap, repeat or change of order.
But it lets one subscriber in eight be disconnected, and does not ask why. At first it allowed none, and it should again once this is fixed.

## Cost

None.

## Attempts that failed

[Fresher bookmarks](../channels.md#what-went-wrong) only brought the count down from 14.
