# With total order, goodput still falls when many nodes overload a shard over slow links

Status: open.

## How it showed

In the simulator, 400 clients at 30 nodes wrote new keys of the same two shards, with `delivery = "total-order"` and links of 40 ms. They committed 36 in 3 s, where 6 clients committed 75.

## Cause

[Each node keeps at least one transaction open](total-order-goodput-collapses.md), and each of those takes a message delay. Once nodes times delay nears the deadline, transactions are abandoned in the queue, after they have cost a turn on another shard.

## Fix

None. A node would have to send less than one request at a time, by pausing between them.

## Test

`and_so_does_one_from_thirty_nodes_over_slow_links` in `testing/sim/tests/sim/backlogs.rs`, which is expected to fail.

## Cost

None.

## Attempts that failed

The least window went from 4 to 1. That moves the limit, and does not remove it.
