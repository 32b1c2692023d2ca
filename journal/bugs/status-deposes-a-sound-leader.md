# The status called a serving shard unavailable

Status: fixed. CI found it, in one of two runs of `sites::losing_any_one_site_loses_nothing`.

## How it showed

While one site was cut off, `skein status` said for two minutes that a shard had no leader, and that `s1b` "has not heard that it no longer leads". But `s1b` led, had the acks of one follower, and served.

## Cause

The status took any leader for deposed if some replica had promised a higher ballot. A replica that is cut off just as it stands for election keeps such a ballot, of which nobody else hears. The run's logs were not kept,
so that this happened to `s1a` is inferred: it was the only replica that did not follow `s1b`.

## Fix

A leader also counts if a majority has promised exactly its ballot, and no replica leads under a higher one.

## Test

`a_leader_that_a_majority_follows_leads_although_a_cut_off_replica_has_promised_more`, in `crates/cluster/src/remote/status.rs`. It fails without the fix.
