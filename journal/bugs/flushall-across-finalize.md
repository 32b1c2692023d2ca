# A `FLUSHALL` during the upgrade to level 4 can spare databases 1 to 15

Status: open.

## How it showed

A model's review cut a link, sent `FLUSHALL` at level 3, and ran `skein upgrade --finalize`. Another client wrote `x` in database 1, and then `y` in database 0. Once the link was back, the flush said `OK`,
and had taken only `y`. No order of the three explains that. No test covers it yet.

## Cause

At level 3 a flush has steps only for database 0. A node that doubts its level refuses to begin one, but one that has begun goes on, and is retried as it is.

A `FLUSHDB` of level 3 is the same transaction. It leaves the right keys, but a feed or a backup takes it for `flushall`, so their copies would lose `x`. That follows from the code, and has not been tried.

## What would cure it

No node activates level 4 before all are bound to it. These were weighed, and none is built:

| Design | What it lacks |
| --- | --- |
| A node counts as bound only once its own old flushes are answered | The shards finish an attempt whose delegate has crashed and restarted. And a script that began earlier can still call `FLUSHALL`. |
| A bound leader votes against an old flush | A new leader must repeat its predecessor's vote, and only one of them may be bound. |
| A bound leader objects to an old flush as it arrives | One that it has already proposed can still get a late timestamp from another shard. |
| **That objection, and a barrier** | Nothing that I know of. |

The barrier is a write on each database's shard, between binding and activating. It waits there until every old flush that was proposed has its final timestamp, so all later writes come after those.
The leader must then know its bound level. It tells an old flush by the missing step for a database that it serves.

Until then, let flushes end before you finalize.
