# Sidekiq and Celery lose jobs while only some of their keys' shards are down

Status: open, and no server that keeps Skein's promises can prevent it. Found by a model testing job frameworks. 0.2.0 has it too.

## How it showed

One shard was down for 30 s, and the worker's node was healthy. Sidekiq lost 4 or 5 of 20 scheduled jobs. Celery's worker exited at each refusal, and through its restarts lost 6 of 20. Every reply was true.

## Cause

They take a job from one key, and put it into another with a second command. If that is refused, they drop the job and take the next. One Redis fails both commands or neither, and so loses only the job in hand.

## Fix

None. Refusing the first command would let one shard stall the others, and holding the second would break the promise of a quick refusal. The manual says how to put all of a framework's keys on one shard.

## Test

`testing/known-bugs/another-shards-outage-loses-jobs.py`, which is expected to fail.
