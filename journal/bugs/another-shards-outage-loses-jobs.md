# Sidekiq and Celery lose jobs while only some of their keys' shards are down

Status: fixed on databases 1 to 15, [where requests wait](../waiting-in-outages.md). On database 0, no server that keeps Skein's promises can prevent it. Found by a model testing job frameworks. 0.2.0 has it too.

## How it showed

One shard was down for 30 s, and the worker's node was healthy. Sidekiq lost 4 or 5 of 20 scheduled jobs. Celery's worker exited at each refusal, and through its restarts lost 6 of 20. Every reply was true.

## Cause

They take a job from one key, and put it into another with a second command. If that is refused, they drop the job and take the next. One Redis fails both commands or neither, and so loses only the job in hand.

## Fix

None is possible on database 0. Let `schedule` be on a healthy shard, and the queue on one that is down. Sidekiq sends `ZREM schedule job`, waits for the reply, and only then names the queue.

1. Up to the `ZREM`, it has sent the same bytes as a worker whose job is for a queue on a healthy shard. That one must be served, by promise 5. So the job is removed, and by promise 1 that is never taken back.
2. Now only the worker has the job. Its `LPUSH` can be refused, held, cut off or acknowledged.
3. After a refusal it drops the job. It does the same after its timeout and after a second lost connection, and an outage can outlast any timeout.
4. An acknowledgment needs the queue's length and type, and a sync on that shard. Keeping the write elsewhere without one, to apply it later, is the late write that promise 4 rules out.

Celery's two steps are `BRPOP` and the write to `unacked`. Only placing both keys on one shard helps, and no default can: a queue may have any name, and so any slot. A numbered database does that for any names.

## Test

`loses_no_job_in_an_outage` in `scripts/stock_frameworks.py`. On a build that had the databases but did not wait, it failed for Celery, Sidekiq and BullMQ.
