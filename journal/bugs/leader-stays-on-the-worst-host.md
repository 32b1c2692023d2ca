# A leader stayed on a host that withheld half of its time

Status: fixed, as far as the simulator shows.

## How it showed

In [a run on 72 servers](../bare-acks.md#on-real-servers), leaders that lost over 0.8 of their two cores stayed for 68 seconds in all beside a follower that lost far less: 1.06 against 0.33 on average.
Of their shards' bookings 86% then took over 50 ms. Those seconds were 2% of all in which no transfer was due, and had 55% of the bookings that took over 150 ms.

## Cause

One save counts for at most 8 ms, so that an outlier barely moves the average. That cap was applied after [the steal](../leaders-by-steal.md) had been added, which alone reaches it at 28%.
A leader gives way only to a follower with half its time. So it never left for one whose host withheld over about a sixth, however bad its own was.

## Fix

The steal, which is an average already, comes on top of the cap.

## Test

`it_leaves_the_worst_host_for_a_middling_one` in `testing/sim/tests/sim/slow_leaders.rs`.

## Cost

More transfers where all of a shard's hosts are bad. That was not measured.

## Attempts that failed

None. Earlier reports blamed such shards on "three bad hosts", and did not look at how bad each was.
