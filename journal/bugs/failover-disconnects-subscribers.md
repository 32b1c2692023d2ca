# A failover can disconnect a subscriber that keeps up

Status: fixed.

## How it showed

In the simulator, 6 of 80 subscribers were disconnected in runs with four failovers each. On real processes, two rolling restarts and two restarts of a whole shard disconnected none.

## Cause

A replica keeps messages only in memory, and after a restart has none from before its checkpoint. If it then leads, it cannot tell a node with an older bookmark whether that has missed any.

## Fix

Every replica keeps the committed messages, so a listener whose leader lacks them **recalls** them from the others. Its subscribers are disconnected only if all say that they lack them, or none has supplied them within a second.

Reading them back from the log would not do. The log is dropped at a checkpoint once every replica holds it, and a snapshot brings none.

## Test

`messages_that_a_restarted_leader_lacks_come_from_another_replica` and `a_subscriber_is_disconnected_if_no_running_replica_has_its_messages`, in `testing/sim/tests/sim/channels.rs`.

`each_message_comes_once_and_in_order_through_failovers_and_moves` let one subscriber in eight be disconnected, and now allows none in its 40 seeds. In 400 seeds, 6 of 800 still were.
Each time all three replicas of one shard had been restarted within two seconds, while the subscriber's node was paused again and again. No process had those messages any more.

## Cost

One more kind of message. Beside a dead replica, a subscriber that has lost messages is disconnected a second later.

## Attempts that failed

[Fresher bookmarks](../channels.md#what-went-wrong) only brought the count down from 14.
