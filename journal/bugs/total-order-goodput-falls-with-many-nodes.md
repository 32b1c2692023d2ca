# With total order, goodput still falls when many nodes overload a shard over slow links

Status: fixed.

## How it showed

In the simulator, 400 clients at 30 nodes wrote new keys of the same two shards, with `delivery = "total-order"` and links of 40 ms. They committed 36 in 3 s, where 6 clients committed 75.
At 90 nodes with links of 5 ms, they committed nothing at all after 9 s.

## Cause

[Each node keeps at least one transaction open](total-order-goodput-collapses.md), and each of those takes a message delay. Once nodes times delay nears the deadline, transactions are abandoned in the queue, after they have cost a turn on another shard.

## Fix

It has two parts. Under total order, once an attempt of several shards has been refused after more than a quarter of the deadline, its node pauses between attempts at those shards, and their windows stop growing with answers.
The pause is a moving average of the time that attempts queue, and at most half of the deadline. Each prompt answer halves it.

| Nodes | Links, ms | The most in 3 s | Before | After |
| --- | --- | --- | --- | --- |
| 6 | 5 | 600 | 600 | 600 |
| 30 | 10 | 300 | 256 | 300 |
| 30 | 30 | 100 | 30 | 100 |
| 30 | 40 | 75 | 23 | 75 |
| 60 | 10 | 300 | 18 | 300 |
| 90 | 5 | 600 | 0 | 600 |
| 30 | 60 | 50 | 6 | 18 |
| 60 | 40 | 75 | 21 | 23 |
| 180 | 10 | 300 | 5 | 120 |

These are the commits of 400 clients from the 12th to the 15th second, in the simulator. It was not run on real processes. In the last three rows, nodes times delay is well over the deadline, and no pause is enough.

So a transaction's first shard also turns it away if its queue would take over a quarter of the deadline. That costs the other shards no turn. Only the first one judges, since few would be admitted by all if each chose for itself.
From the third to the sixth second, the last three rows now commit 50, 75 and 300, which is the most.

## Test

In `testing/sim/tests/sim/backlogs.rs`, `and_so_does_one_from_thirty_nodes_over_slow_links` and `and_so_does_one_from_ninety_nodes` fail without the fix. `and_so_does_one_from_180_nodes_over_slow_links` needs its second part, and catches the mutant `TotalOrderAdmitsAll`.
A unit test in `shard_windows.rs` holds the pause to its bound.

## Cost

After an overload a node takes a few answers to stop pausing. Requests of one shard wait out a pause too, beyond the 32 that always go. The default delivery is unchanged.

## Attempts that failed

- The least window went from 4 to 1. That moves the limit, and does not remove it.
- A pause that adds up with each late answer, to four deadlines, kept 75 to 98% of the goodput in the last two rows. But such a node refuses requests for seconds after the overload has ended, and a shard that is merely slow looks the same to it.
- Adding it up only for abandoned attempts avoids the second fault, and kept about 70%.
- A pause of up to eight times the last wait left half of the nodes without any commit in 12 s.
- If windows may grow during a pause, 30 nodes at 40 ms commit only 28 to 50.

## Review

A model review saw both tests fail without the pause, and found the edits to their harness harmless: they only allow more than ten shards. A pause needs no answer to end, because each sweep reopens the queue.
After an overload of 30 nodes with links of 40 ms, every request was answered. Three nodes' next requests took up to 357 ms, in place of 120, for at most four requests.
