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
