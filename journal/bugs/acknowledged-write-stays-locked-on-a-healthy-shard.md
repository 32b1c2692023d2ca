# An acknowledged write stayed locked on a healthy shard

Status: fixed.

## How it showed

Writes across two shards went through shard 1's leader. That shard was killed 10 ms after the last had been acknowledged. Shard 0 then refused many of their keys until shard 1 was back.

## Cause

A busy leader was [passive](../passive-leaders.md): it got no votes, and the delegate told it the outcome up to 30 ms after it had answered the client. Of a large outcome it told nothing.

## Fix

Passive leaders are deleted, with their flag in the proposal, their two marks and their two mutants. Every leader gets every vote again.

A vote that is still on its way when its whole shard dies can leave a key in doubt, although the delegate has received its own copy. That takes one message delay, and only a further round before each reply could close it.
[Carriers](../carriers.md#what-it-costs) have since widened that window while a leader is over its budget of packets.

## Test

`an_acknowledged_write_is_not_left_locked_when_its_other_shard_dies` in `testing/sim/tests/sim/packets.rs`. The two tests of passive leaders there are gone, and the test of three packets no longer needs contention.

## Cost

Two busy leaders commit with three packets in place of two, and three with ten in place of six. When passive leaders were tried on 180 machines, servers without them sent 18% more packets, the cross-shard median was
17 to 22% higher, and the p99 was 69 ms against 53. That was not measured again. The wire format has changed.

## Attempts that failed

None.

## Review

The code names passive leaders nowhere, and the first case held again. Nothing else was staged.

Later, [one run in twelve](../convoys.md#again-beside-499dc03) with 10 ms of delay left one key of an acknowledged booking locked, which fits the window above.
