# `KEYS` and `DBSIZE` can show two shards at different times

Status: open.

## How it showed

`KEYS` listed a key of one shard, and left out a key of another whose deadline was later. It was found [together with the same fault in `PTTL`](one-answer-shows-two-times.md#how-it-showed).

## Cause

Each shard's snapshot goes by its own date, and the dates are as far apart as one leader hears of the locks later than the other.

## Fix

None is in the code. This one was built in the simulator.

A snapshot of several shards leaves out a key only if it was due when its shard granted the lock. It lists one only if it is alive at the date, as now. Any other key starts the walk again.
Then both are true at the moment when the last lock was granted, and no clocks are compared. It takes about 15 lines in `key_snapshots.rs` and `dating.rs`, and changes no format or message.

With a leader paused for 30 ms at different steps, 28 of 336 answers were wrong without it. With it none was wrong, and none refused. The cost, in the median of 20 walks with no fault:

| Keys that end in a second | Links of 1 ms | Links of 5 ms |
| --- | --- | --- |
| 10 | 33 ms, unchanged | 68 ms, unchanged |
| 100 | 32 ms, unchanged | 131 ms instead of 65 |
| 1,000 | 108 ms instead of 13 | All refused, instead of none |

The simulator's other tests pass with it, except `a_snapshot_does_not_miss_a_due_key_that_a_later_transaction_finds_alive`. There the walk starts again and follows the write. That is a right answer, but not the order which the test expects.

It was left out because it came too late for a review, and it has not run on real processes. Its cost is no reason to keep a wrong answer.

## Test

`testing/known-bugs/keys-shows-two-times.py` is expected to fail.

## Cost

None.

## Attempts that failed

Dates and holds do not reach this case.
