# A `PUBLISH` in doubt delayed a healthy shard's other channels

Status: fixed, at level 3. Found by a model testing the promises. 0.2.0 has it too.

## How it showed

A block that published on shard 0 was in doubt, because shard 1 was down. Every `SUBSCRIBE` to another channel of shard 0 took 0.26 s, and meanwhile that node's other subscribers got their messages 0.19 s late.

## Cause

A new subscriber must not get a message whose publisher already has its answer. So the leader held the node's check for up to 250 ms, until every open transaction that publishes had ended. It could not tell which channels mattered, and that check was also the node's only poll.

## Fix

`Request::Check` names the new subscribers' slots, and the leader waits only for messages in those. Meanwhile it passes on other messages, without confirming the check. The listener repeats the check under the same number, and the leader goes on with the same wait.

## Test

`a_message_in_doubt_holds_up_only_the_new_subscribers_of_its_channel` in the simulator, with the mutants `CheckAwaitsEveryChannel`, `CheckHoldsBackNews`, `NewsEndsACheck` and `RepeatedCheckStartsOver`.

## Cost

A `SUBSCRIBE` to a busy channel may take one more round trip. A node has one check at a time on each shard. So a `SUBSCRIBE` still waits up to 250 ms behind another, at the same node, to a pattern or to the channel in doubt.

## Rejected

Not waiting for transactions that have long been open needs no new message. But one that has just been answered, as after a failover, could then reach a later subscriber.
