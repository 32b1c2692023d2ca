# Pub/sub

Status: current, and continued by [counting the subscribers of all nodes](counting-subscribers.md).

## The problem

Celery, RQ, socket.io and Redisson need `PUBLISH` and `SUBSCRIBE`. Celery publishes in a block and Redisson in a script, so a message must go out exactly when its transaction takes effect. Nothing may be central,
and a booking must cost no more.

## Options

| Design | Verdict |
| --- | --- |
| The delegate broadcasts after its answer | Not built. A delegate that dies after the commit loses the message silently, and two delegates give no common order |
| A hidden stream for each shard, read by `XREAD BLOCK` | Not built. All of a shard's channels would share one lock, and `SCAN`, `FLUSHALL`, backups and the feed would each need an exception |
| The change log of the feed | Not built. One subscriber would make every replica record every booking |
| The leader logs a transaction's messages beside its delivery, and nodes poll with bookmarks | Chosen |

A message is in the log twice, in its part and in `Entry::Published`. In return no follower's loop decodes a part to look for one. A transaction without outputs is not searched at all.

A node takes all the messages of a range of slots, and filters them itself, as Redis Cluster does. So no delivery depends on what a leader knows of subscriptions.
It only [counts them](counting-subscribers.md), which came later.

## What went wrong

- Messages of cross-shard transactions came 20 ms late in the simulator. Nobody waits for a delivery's entry, so its round was not hurried. Now it is if it publishes.
- Subscribers were disconnected in 14 of 80 simulated runs with four failovers each. A quiet range's bookmark was half a second old, and a successor that had just restarted knew nothing before its checkpoint.
  A quiet poll now gets a new bookmark every 50 ms while other slots have messages. The test had first allowed no disconnection at all, which this design cannot promise: it now allows one in eight, and still no gap. 6 of 80 are disconnected.
- A message over 8 KiB made the leader panic, because the queue for large messages did not know its kind. Only the test on real processes could show that.
- Beside Redis, a new subscriber sometimes got a message that had been acknowledged before it subscribed. A delegate can know an outcome before the leader delivers it. A subscription now waits for open transactions that publish, for up to 250 ms.
- A model review found that [patterns stalled a node](bugs/patterns-stall-a-node.md), and that [a node that was cut off kept its subscribers](bugs/cut-off-node-keeps-its-subscribers.md).
  It also found the loosened test weaker than the manual, so the disconnections counted as [a bug](bugs/failover-disconnects-subscribers.md). That is fixed, and the test allows none again.

## Beside Redis

One run, on 32 cores with a load average of about 200, so only the proportions say much. A release build with 2 × 3 nodes took turns with Redis 7.0.15, which had no disk and no replica.
One Python thread published 64 bytes at the channel's leader, and then read them from every subscriber, at a node of the other shard. Times are until the last had them.

| Subscribers | Messages | Skein, median and p90 | Redis |
| --- | --- | --- | --- |
| 1 | 500 | 1.64 and 3.91 ms | 0.15 and 0.32 ms |
| 1,000 | 100 | 21.4 and 29.3 ms | 19.4 and 25.9 ms |

Skein syncs a message on a majority first, and a sync took about 1.3 ms. The second row includes the client's own 1,000 reads.
