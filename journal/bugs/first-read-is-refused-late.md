# A node's first read of a shard without a majority is refused after 0.74 s, not within half a second

Status: open.

## How it showed

Kill or pause two of a shard's three replicas, wait 5 s, and send a `GET` of one of its keys to a node of another shard that has not asked that shard since. It was refused after 733 to 803 ms, in 16 tries of 16,
and alike at 499dc03. A first write took 369 to 545 ms, and later requests under 100 ms. Nothing is lost or wrong.

## Cause

By reading: a read is sent without verifying the leader (`Job::may_be_sent`), and `Delegate::sweep` gives up its attempt only after `refuse_us`. The earlier refusal for a shard that has been suspected for
`failover_us` applies only to requests that are not in flight.

## Fix

None. `sweep` could also give up a harmless attempt once one of its shards has been suspected for that long.

## Test

None in the project's harness.

## Cost

None.

## Attempts that failed

None was made.
