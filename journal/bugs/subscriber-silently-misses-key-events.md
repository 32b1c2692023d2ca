# A subscriber misses keyspace events, and stays connected

Status: fixed at level 5.

## How it showed

A model testing clients paused a subscriber's node for 7 s. Afterwards the subscriber had every ordinary message, but lacked hundreds of `del` events.

## Cause

A leader logs events only while it knows of a subscriber. It does not after 5 s without a report, after its own restart, or if it has no room for the report. Nothing in the log said so.

A second gap was found by reading. Events came from a transaction's final writes, so `DEL k` had none if a pipelined `SET k` shared its transaction.

## Fix

A leader that knows of a subscriber marks each delivery, by logging `Entry::Announced` before it. Every replica remembers the last block with an unmarked delivery, and says so to a listener whose bookmark is older.
That node then disconnects its subscribers to events, and no others. So no reason for a gap needs a rule of its own.

There is always a gap before the first subscription. So a connection's first `SUBSCRIBE` to events listens once more after it has been counted, which takes its node past that gap. Gaps count only from its reply on.

Events now come from [a second run of the steps](overwritten-key-has-no-expiry.md), which sees every deletion.

| Option | Why not |
| --- | --- |
| A node drops its subscribers when its reports go unanswered for nearly 5 s | It rests on two clocks, and misses a restarted successor and a full registry. |
| Log only when events are turned on or off | A replica that starts from a checkpoint would not know which. |
| A restarted leader logs events until all nodes have reported | It costs clusters in which nobody listens. |

## Cost

While nobody listens, a delivery sets two flags. Otherwise it logs two more bytes, and the first subscription takes one more round trip.
A gap disconnects even if no key was deleted in it, since only a run can tell. That can happen once when level 5 is activated.

## Tests

In the simulator's `key_events.rs`: `a_subscriber_whose_paused_node_was_forgotten_is_disconnected`, `so_is_one_of_whom_a_new_leader_has_not_heard`, `the_gap_before_its_subscription_disconnects_nobody` and
`a_key_that_its_transaction_writes_again_was_still_deleted`. The random runs with holds now excuse a lost event only if its subscriber was disconnected.
