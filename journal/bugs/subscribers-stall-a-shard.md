# Three ways in which subscribers stall a shard

Status: fixed, but for the first, which is only eased.

A model testing the limits found these. Each broke the promise that one transaction delays others by less than 250 ms. [A fourth](overwritten-key-has-no-expiry.md#fix) was in the search for events.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With 1,000 ranges of slots and a subscriber to events at each node, a `DEL` of 10,000 keys stalled others for up to 4 s. | Each range has a poll, and each poll worked out the slot of every new message. | A kept block has its messages' places sorted by slot. That takes 8 bytes for each. |
| Beside 5,000 patterns, a block of 2,000 `PUBLISH`es got every other `PUBLISH` of its shard refused. | Requests that take long to count waited in one queue, and each resend joined it again. | They take turns of 16 KiB of work, and a copy of a waiting request is dropped. |
| A gateway with 800,000 channels exited, and its node lost the lead. | All names were removed at once, in three tables. | A closed connection's names are forgotten 1,024 at a time, as fast as the replica takes the changes. |

The block itself can still be refused, since ten million matches take longer than a write may wait.

## Tests

`headcounts::so_it_does_a_shorter_one_that_is_set_aside_too` in the simulator, and `a_closed_connections_subscriptions_are_handed_over_a_few_at_a_time` in `crates/commands/src/subscribers.rs`.
The first row has no test that fails without it, because the simulator's clock does not see that loop. On real processes, with a load average of 66 on 32 cores, the stall fell to 0.66 s, without elections or refusals. Each range still has a poll and an answer of its own.
