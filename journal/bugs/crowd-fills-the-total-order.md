# Under total order, a crowd of scripts got everybody refused

Status: open. A crowd at a hot key is cured in the simulator, but the run that showed the bug still fails.

## How it showed

With the experimental `total-order` delivery, hot sales kept 3 × 5 nodes on 3 ms links refusing for over a minute after their faults.

## Cause

It looks like an overload. Every attempt of several shards takes its turn with all others there, so the shards serve about 100 a second. A line keeps a crowd outside the shards, and deciders and loans let it in.
In the simulator, 108 buyers of two legs had 290 of 537 orders refused, and so were 10 of 30 other writes. In line, none was.

We had blamed loans, but that run made only 56. A sale with one hot shard did the same, also at level 3.

## Fix

Under total order no shard decides a script. Those with a hot key and several shards wait in line at once.

## Test

`a_crowd_gets_nobody_refused_under_total_order` in `testing/sim/tests/sim/loans.rs`.

The run on real processes was repeated twice, on four cores of a machine whose load was 150 to 250. Three of its four waits for healing still took over a minute. It was not tried on a quiet machine.
Only 135 requests waited in line in the first, and plain ones were refused as often as scripts. So that load is too much for total order even without its crowds, or there is a second cause.

## Cost

Under total order, a small crowd on one hot shard sells about half as fast. The usual delivery is not affected.

## Attempts that failed

Lining up only after a conflict still had 4 of 261 refused, since a node tries to leave the line every second.
