# A `FLUSHALL` during the upgrade to level 4 can spare databases 1 to 15

Status: open.

## How it showed

A model's review cut a link, sent `FLUSHALL` at level 3, and ran `skein upgrade --finalize`. Another client wrote `x` in database 1, and then `y` in database 0. Once the link was back, the flush said `OK`,
and had taken only `y`. No order of the three explains that. No test covers it yet.

## Cause

At level 3 a flush has steps only for database 0. A node that doubts its level refuses to begin one, but one that has begun goes on, and is retried as it is.

## What would cure it

A shard would have to vote against a `FLUSHALL` that lacks the step for one of its databases, once level 4 is active there. Until then, let flushes end before you finalize.
