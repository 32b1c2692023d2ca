# A twin from before an unsafe recovery left a request unanswered

Status: fixed.

## How it showed

Seed 179105 at 5d8bf20 ended with a request that its node never answered. The node ran twice, its shard had an unsafe recovery that only the second process took part in, and other shards still reached the first.
Nothing was lost, and no answer was wrong.

## Cause

A shard asks a delegate whether it may forget a transaction. A process that is asked about one of another origin takes the sender for its dead predecessor, and releases that transaction and all before it (`on_ask_release`).
Here the sender was its successor, and still waited. The shard then ignores every resend, as it must, because it no longer knows whether the transaction ran.

By reading, it could do no worse. A shard forgets an outcome only once the release is in its log, and from then on it neither proposes nor rejects a part with that id. It tells another destination `TooOld`,
but forgets a decision only after that one has committed the end. So a write could not run twice, and a refusal was still true.

## Fix

Origins have no order, but one that has been replaced has no majority left. A process now releases another origin's transaction only if it has a leader in its own origin, three `quorum_us` or more after it first heard of the other.
By then a leader without a majority has stepped down. A sole replica does not wait, since it is its own majority. The rule only withholds releases, so it cannot let a resend run, and the shard asks again every second.

It does not help if a majority of the former origin still runs. The operator's statement that those servers were gone was then false, and the shard has two live histories.

## Test

`testing/sim/tests/sim/duplicate_nodes.rs`: `a_write_is_answered_although_a_twin_from_before_an_unsafe_recovery_got_its_outcome`. Seed 179105 passes too, and so do the seeds 0..30000, which check that everything is forgotten in the end.
It was not staged on real processes.

## Cost

After an unsafe recovery, other shards remember the former origin's last transactions for about 3 s longer, and for as long as the recovered shard has no leader.
One of those whose part never came stays in doubt for that long too, if large messages keep arriving from its delegate. No format or message has changed.

## Attempts that failed

With the wait for sole replicas too, two tests in `unsafe_recovery.rs` found transactions that were still remembered after 3 s.
A release that names its sender's origin was not built: the shard that gets it does not know which origin is the later one either.

## Review

The test fails without the fix. Read for leaks, waits and writes that run twice, and none was found beyond the cost above. The same release is sent, only later, and both callers ask again.
The node keeps one entry for each origin that it is asked about. Its own pauses do not count towards the wait.
