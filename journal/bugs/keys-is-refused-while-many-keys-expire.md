# `KEYS` and `DBSIZE` are refused while many keys expire

Status: open.

## How it showed

It came with [the fix of a wrong answer](keys-shows-two-times.md). One client sent `DBSIZE` for 5 s to two shards of real processes, on a busy machine with no fault. Before the fix none was refused.

| Keys that end in a second | Links of 1 ms | Links of 5 ms |
| --- | --- | --- |
| 10 | 42 ms in the median, as before | 80 ms, as before |
| 100 | 45 ms instead of 42 | 298 ms instead of 82, and 1 of 12 refused |
| 1,000 | 6 of 8 refused | All refused |
| 10,000 | All refused | All refused |

The rate is that of all the command's shards together. A walk that takes more than 0.7 s, or has gathered 16,384 names, does not start again, so a large database meets refusals at lower rates.
`SCAN` is not affected. Nor are `KEYS` and `DBSIZE` of one shard: with a `{tag}`, or on the cluster-mode port.

## Cause

A leader knows the moment of a snapshot only to within one or two message delays and a sync. If a key ends in that span, the walk starts again, even if the key does not match the pattern.

## Fix

None. A wrong answer is worse than this refusal.

## Test

`a_snapshot_of_two_shards_is_not_refused_for_deadlines` in `testing/sim/tests/sim/walks.rs` is expected to fail.

## Cost

None.

## Attempts that failed

Listing all keys of that span, or leaving all out, gives wrong answers. These are the mutants `SnapshotListsKeysAliveAtItsLock` and `SnapshotOmitsKeysDueAtItsDate`.

No other rule can always answer. If a key ends in each millisecond, `KEYS` shows each shard's time as exactly as a `PTTL` does, so [the bound for those](one-answer-shows-two-times.md) holds for it too.
Two things would refuse less, and were not built: passing over keys that do not match the pattern, and ending the span before the timestamp is final.
