# A backlog lost its prefetched records, and so lasted

Status: fixed. A long queue of scripts is [still served more slowly](../surges.md#scripts) than a short one.

## How it showed

One shard that carried 40,000 scripts a second committed 29,000 in a surge of twice that, and was not back within its bound 6 s after it. About a fifth of its event loop went on reading the store.

## Cause

A prefetched record counts only while the overlay has every write since. Requests held back the pruning, but only those whose records still counted, and only for one prune.
So once a prune came with no request before it, all of a backlog's records were too old. None held back the next prune, and so the same was true of all that joined the queue later.

## Fix

A prefetch that is too old holds back the pruning too, and a prune without requests goes by the last one that had some, up to three before. A long queue at the scheduler is also warmed again as it is served.
The two were not measured apart.

## Test

`a_backlog_that_is_served_in_bursts_keeps_its_prefetches` and `a_backlog_regains_its_prefetches_after_a_long_pause`, in `delivery/overlay.rs`.

## Cost

During a backlog the overlay keeps the writes of as long a time as requests wait, as it was meant to. That memory was not measured.
