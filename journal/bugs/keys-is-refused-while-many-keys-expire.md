# `KEYS` and `DBSIZE` are refused while many keys expire

Status: a limit, which [the manual](../../docs/promises.md#why-these-limits-cannot-be-lifted) states. See [why](../needless-refusals.md#what-is-a-limit).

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

A leader knows the moment of a snapshot only to within one or two message delays and a sync. If a key ends in that span, the walk starts again.

## Fix

Only in part. A wrong answer is worse than this refusal.

- **`KEYS` passes over keys that do not match its pattern.** The leader reports the keys of that span, and the delegate starts again only if one matches.
  On real processes with 1 ms links, `KEYS seat:*` was answered 90 times of 90 while 1,000 other keys ended a second, and 23 of 23 at 10,000.
- **The refusal names its cause, and `SCAN`.** It used to blame overload or a stalled transaction. [The manual](../../docs/commands.md#all-keys) says what to use instead.

`DBSIZE` and `KEYS *` are refused as before: in that run 9 times of 20 at 1,000 a second, and always at 10,000.
`RANDOMKEY` was never refused, since it takes a snapshot only after it has found no live key.

## Test

`a_snapshot_of_two_shards_is_refused_while_keys_keep_ending` in `testing/sim/tests/sim/walks.rs` shows the limit.
`a_snapshot_is_refused_only_for_keys_that_match_its_pattern` tests the part that is fixed, with two mutants.

## Cost

Peer protocol 17: a chunk of a snapshot may now have due keys. The pattern is neither sent nor logged.

## Attempts that failed

Listing all keys of that span, or leaving all out, gives wrong answers. These are the mutants `SnapshotListsKeysAliveAtItsLock` and `SnapshotOmitsKeysDueAtItsDate`.

No other rule can always answer. If a key ends in each millisecond, `KEYS` shows each shard's time as exactly as a `PTTL` does, so [the bound for those](one-answer-shows-two-times.md) holds for it too.

Letting keys end a little late does not help. A client can give keys of two shards one lifetime, in turn, and so knows the order in which they must end. A snapshot cuts each shard's keys at some time, and two cuts can differ
by a message delay without any node knowing. If the links were quicker when the keys were written, the answer has a key and lacks a later one, however late both were allowed to end.

These would refuse less, and were not built:

- **Ending the span before the timestamp is final.** That saves about a sync, and leaves a message delay.
- **Going by one shard's date, if only that shard has keys in its span.** The others must then have no deadline until they release their locks, which is a longer span.
  Keys are spread by their hashes, so this would seldom help.
- **For `DBSIZE`, adding up the counts at the dates.** Nobody writes between the last lock and the first release, so the true count only falls then, and the sum lies between its first and last value.
  It is one of the values only if the count falls one by one. If two keys of a shard end together and then one of another, the count is 3, 1 and 0, but the sum can be 2.
  So no two keys of a shard may end in the same millisecond between its lock and its release. No shard may hold its time in that span, or a later block could find alive what was not counted.
  And the instant can lie after a shard's date, which is all that its next leader is sure to know, so a later time would have to be logged too.
  That is three new rules for an answer that would still be refused at 10,000 a second, or whenever blocks give several keys one lifetime.

## Review

A model review found no wrong answer in the part that is fixed.

- The delegate and the reply use the same pattern and the same matcher, so a key that is passed over would not have been shown. `KEYS` has no other filter, and `DBSIZE` and `RANDOMKEY` have no pattern.
- A leader reports the same due keys to every walk, and each delegate judges them by its own pattern. They come from the keys' records, and not from the expiry index.
- A chunk ends after about 512 due keys, and the next goes on from there, so none is skipped. Nothing tested that with a snapshot.
  Now `a_snapshot_finds_the_one_key_that_matches_among_several_chunks_of_due_keys` does, on the real store with 2,000 such keys.
- Matching runs on the delegate's event loop, which may be a leader's. It is linear in the names, of which a chunk has about 1 MB at most. Its time was not measured.
