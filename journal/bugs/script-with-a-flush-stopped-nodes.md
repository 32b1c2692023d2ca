# A script with a flush stopped nodes, or was never answered

Status: fixed. Found by models testing scripts and databases.

## How it showed

A script that called `FLUSHDB` or `FLUSHALL`, and kept the count of a `PUBLISH`, stopped the leaders of the flushed shards with "index out of bounds". Its node then sent it to their successors, so one script stopped 7 nodes of 12. A script that used the flush's reply beside a contended key stopped its own node. One that wrote a key, checked the flush and read the key again was stale in every run.

## Cause

The list of operations whose result no script needs had `Flush`, but not the newer `FlushDatabase`. So that step got an expectation, and the key that stands for all keys became one to fetch. No store has a place for that key, and nothing checked a part before the store saw it.

## Fix

- Both flushes share one arm of [`Op::traits`](../op-traits.md).
- `Part::check` tests a part's shape before it is sent, when it is received, and when a leader's run has made it. A part that fails loses its steps at once, so that not even the prefetcher sees them, and its request is refused. That also protects a new leader from a node of 0.4.0.
- A snapshot no longer looks up a flush's key, since a log of 0.4.0 may hold such an expectation.

A leader treats a malformed part like one for slots that it does not serve. That needs no new message, so it works at every level.

Replacing a malformed part by a step that fails would have needed no refusal. But an error could pass for the outcome of a resend whose first copy has committed.

## Test

`flushing_scripts` in `skein-commands`, `traits` in `skein-data`, and the simulator's `malformed`. The commands' tests check every part that they make, and the simulator stops at a request that is refused as malformed.

## Cost

One more pass over a part's steps, on the threads that prepare and decode it.
