# `KEYS` and `DBSIZE` could show two shards at different times

Status: fixed.

## How it showed

`KEYS` listed a key of one shard, and left out a key of another whose deadline was later. It was found [together with the same fault in `PTTL`](one-answer-shows-two-times.md#how-it-showed).

## Cause

Each shard's snapshot went by its own date, and the dates are as far apart as one leader hears of the locks later than the other.

## Fix

The snapshots now show one real moment: that at which the last shard granted its lock ([`key_snapshots.rs`](../../crates/protocol/src/delivery/key_snapshots.rs)).

- Each leader granted its own lock no later, so a key that was due then is due at that moment. It is left out.
- Each leader reads its date after it has heard of all the locks, so a key that is alive at the date was alive at that moment. It is listed.
- A deadline between the two starts the walk again. No clocks are compared.

A snapshot of one shard goes by its grant alone, and no deadline fails it. Two rules were removed:

- A snapshot [holds no time](ttls-of-two-shards-count-from-two-instants.md), and is never dated with a held one. Its lock still waits for the holds of others.
- The [check for open transactions](keys-misses-a-key-that-moves-at-its-deadline.md) that may find a due key alive is gone. Such a transaction is dated while it holds all its locks. If that was before the deadline, it was before the snapshot's grant, and so comes first.

`RANDOMKEY` uses the same snapshot before it answers that there is no key. `SCAN` promises no one instant, and `FLUSHALL` looks at no deadline.

## Test

In `testing/sim/tests/sim/walks.rs`, with three mutants:

- `a_snapshot_does_not_list_a_key_and_lack_one_of_another_shard_that_ends_later` pauses a leader at each step.
- `a_snapshot_does_not_list_a_key_that_is_alive_only_at_a_held_time`.
- `one_instant_explains_each_snapshot_beside_random_deadlines_and_delays` also moves keys between shards at their deadlines. CI runs 200 races, and 5,000 passed.

The tests of the removed check pass unchanged. On real processes, with 5 ms links and a leader paused for 30 ms around the deadlines, `KEYS` was wrong in 6 tries of 600 at ec523ab5, and in none of 1,200 with the fix.

## Cost

**`KEYS` and `DBSIZE` of several shards are [refused while many keys expire](keys-is-refused-while-many-keys-expire.md)**, which has the figures. Their snapshot takes one message delay less, and no longer holds up other requests' `TTL`s. No format or message changes.

## Attempts that failed

The first version kept the holds. A review found that another block's hold could then give the snapshot a date from before the last lock, with the same wrong answer. That is the mutant `SnapshotHasHeldDate`.
It also started again for every key that had come due since the oldest open transaction was proposed.

## Review

A model review found no wrong answer. Without the removed check, three things keep a key that was left out from being found alive:

- A transaction is dated while it holds all its locks. The server reads its clock after it has taken a turn's messages, so no date is older than a lock that it rests on.
- The snapshot's lock waits for holds, so no held time is before its grant. Nothing tested that. Now `a_snapshot_does_not_lack_a_key_that_a_later_block_finds_alive_a_millisecond_earlier` does, with the mutant `SnapshotIgnoresHolds`.
- Its date is committed before its vote, also on one shard, and a new leader counts on from there. If a leader changes before the delivery, that shard has no snapshot.

`no_snapshot_lacks_a_key_that_is_found_alive_later_while_leaders_fail` races snapshots of one and three shards with `PERSIST`s, blocks that read a key at its deadline, holds and failing leaders. CI runs 100, and 3,000 passed.
On real processes, 1,363 `KEYS` raced a `PERSIST` or a move at a key's deadline, while leaders were killed or paused 31 times. None was wrong.

Holds have since begun to [move and to be rounded up](one-answer-shows-two-times.md#fix). That only makes held times later, and no date is logged before its time has come, so these arguments stand.
A block's date may still be a millisecond before it was locked everywhere, so the snapshot must still wait for holds.

No tool needs these commands to be answered: `skein check`, the audits and `skein status` send none of them, and the fuzzer accepts a refusal.
The refusal gave a wrong reason, and keys that did not match the pattern caused it. [Both are fixed](keys-is-refused-while-many-keys-expire.md#fix).
