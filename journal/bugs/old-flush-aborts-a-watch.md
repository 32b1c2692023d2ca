# A flush of five minutes ago could abort a watch

Status: fixed.

## How it showed

In a directed test of a suspected false alarm of the simulator's checker. A client watched a missing key that nobody wrote, and `EXEC` answered nil. Nothing was lost, and a retry passed.

## Cause

[A deletion's record](watch-misses-a-key-that-came-and-went.md) is dated by its proposal. One that was proposed just before a period ended could be ordered after a flush that was proposed just after.
It was then forgotten ten seconds before the flush. For those seconds the flush was the key's last deletion, and a watch that named the other took that for a change.

## Fix

The leader gives a flush the earliest date of the transactions that are still open. Whatever is ordered after a flush is then remembered for at least as long.

## Test

`testing/sim/tests/sim/watches.rs`: `a_flush_does_not_outlast_a_later_deletion`. `a_deletion_is_a_change_although_the_watch_names_a_later_one` in `crates/data/tests/parts/watches.rs` guards against the attempt below.

## Cost

A flush may be forgotten one period sooner, like any deletion that was proposed just before it. No format changes, and no verdict on a logged entry does.

## Attempts that failed

The first fix let a guard pass over a record in its last period, if its timestamp was below the one that the watch names. See the review.

## Review

The first fix had two faults, each worse than the bug, and was replaced.

- It missed conflicts once timestamps had fallen in an unsafe recovery: a real deletion passed in its last period, and one from a shard's first period passed at once.
- It changed a verdict under the same formats. A replica that applied another build's entry for such a guard would stop, also when it replayed its own log after an upgrade.

`deletion.rs` is again as it was, and the reference model again rejects a `WATCH` that names an earlier flush. The test fails without the new fix. The review also found
[an older miss after an unsafe recovery](long-watch-passes-after-a-restore.md).

A second review read the new fix and found no fault. The test fails without it.

- While a flush of the earlier period is open, the next period cannot begin. So it is dated at most one period before any `WATCH` that it follows, like a deletion.
- The logged period can now fall by one, and a new leader may go on from there. That only keeps records longer. The floor that the store is given never falls.
- Only deletion records and watches read the period. Lifetimes and tokens do not.
- The model differs from that of 5d8bf20 only for [a `WATCH` that ran five minutes late](../stricter-checks.md). No test of that commit has changed.
