# `KEYS` showed a key that an earlier `KEYS` had seen expire

Status: fixed.

## How it showed

On real processes, in 8 tries of 12. A key `k` had a few milliseconds left, and another shard's leader was paused for 12 ms. One client sent `KEYS *`. After the deadline a
second sent `KEYS {tag}*`, and a third then set `w`. The second got no keys. The first got `k` and `w`, so it came later, and no order of the three explains that.

A directed test showed a second way. A block required `k` just before its deadline, and set a key on another shard. `DBSIZE` gave 0, so it came before the block but after the end of `k`.

## Cause

A snapshot leaves out a due key [unless an open transaction with an earlier time uses it](keys-misses-a-key-that-moves-at-its-deadline.md). That check had two holes.

- Another snapshot names no keys, and so counted as using none.
- It was made at the delivery. A later transaction that only reads on this shard does not wait for the snapshot, and may have been delivered by then.

## Fix

The check is made at the leader's first vote. Whatever was delivered before that comes before the snapshot. Another snapshot with an earlier time gets the later time if it has had
no vote yet, and otherwise counts as using all keys of its slots. A leader takes no snapshot for a transaction that it has inherited.

This check has since been [replaced](keys-shows-two-times.md).

## Test

`testing/sim/tests/sim/walks.rs`: `a_due_key_that_one_snapshot_lacks_is_not_in_a_later_one`, `a_snapshot_does_not_lack_a_due_key_that_one_with_a_vote_out_will_show` and
`a_snapshot_does_not_miss_a_due_key_that_a_later_reader_has_already_found_alive`. The case on real processes then showed in no try of 12.

## Cost

A snapshot fails if a key's lifetime ends between its arrival and that of another which is still being decided, and always if a leader changes during its transaction.
Making snapshots wait for each other would avoid the first, but writers would wait for the whole queue. The command starts again instead (see the review). No format changes.

## Attempts that failed

None.

## Review

The three tests fail without the fix. Read for scripts, plain reads, `SCAN`, `RANDOMKEY`, new leaders, and snapshots that hang or leak, and no fault was found. Other reads of several shards have a due key deleted first.

4,000 simulated races of two expiring keys, whole and one-shard snapshots, reads and writes, with delays, pauses, elections and skewed clocks, were checked for an order that explains all replies.
None of the 3,989 that ended lacked one; without the fix, 22 of 1,500 did. Eleven stopped at an alarm of the simulator, which takes a snapshot of one shard for a transaction of all.

The refusals were made a delay. A walk whose snapshot fails now starts again with new ones, for 0.7 s and until its first page is complete. On real processes, with clients that sent `DBSIZE` without a pause:

| Keys ending a second | Clients | Refused before | Refused now |
|---|---|---|---|
| 1,000 | 3 | 3.8% | 0 of 919 |
| 10,000 | 3 | 5.2% | 0 of 263 |
| 10,000 | 8 | 7.4% | 0 of 224 |
| 10,000 | 16, more than a shard has snapshots | 21% | 14% |

Three of the tests in `walks.rs` now demand the answer, and fail without that.

A second review read the restart and found no fault. It discards all that was found, drops the old snapshots, and ignores late replies, since each attempt has a new id. A later page cannot start again,
so no reply mixes two snapshots. No restart begins after the first attempt's deadline. The three tests fail without the restart, and also with it if contested keys are ignored.
