# Loops over unknown keys

Status: current.

## The problem

A script that adds up 1,000 keys took 5 to 12 s, against 4 ms in Redis. Its node guesses that an unknown key is absent, Lua fails on `sum + false`, and so each round found one more key.

## The options

| Option | Result |
| --- | --- |
| Declare the keys | It works, and is unchanged. But scripts that build their keys' names stay slow. |
| A prototype: from the third round on, give an unknown key the last known result of the same operation | 58 ms, but following pointers was 2.6 times slower. |
| Guess the last known *record* | Not built. A hash's pages are found by its name, so `HGET` would still fail. |
| Run again with imitations as soon as a run fails | Not built. Following pointers fails in every round, so it would run twice in each. |
| **After a failure on a guess, imitate the last reply of the same place in the script** | Chosen: 27 ms. |

[`imitation.rs`](../crates/data/src/script/imitation.rs) has the rules.

- **The place in the script,** and not the command, says that there is a loop. A booking that reads a fare and then a free seat still guesses that the seat is absent, and commits in its second round.
- **The allowance grows with use:** 16 calls, times the square of those that the script then really made. So 1,000 keys take three rounds, and a useless imitation costs at most 16 keys.
- **Nothing rests on an imitation.** Its step expects an unknown result, which no shard confirms. What it fetches does not count toward the limit on fetches.

## Results

Release builds on 3 × 3 nodes with 1 ms links, side by side on a busy machine. The times are medians of 9 to 15 runs, but the first one before is a single run.

| Script | Before | After |
| --- | --- | --- |
| Sum of 1,000 `GET`s | 5,187 ms | 27 ms |
| The same with `HGET` | Not run | 31 ms |
| The same with `GET`, and a write | Not run | 32 ms |
| Following 200 pointers | 786 ms | 797 ms |

## A wrong guess

To keep pointers cheap, no call was imitated twice in one run. But in `GET('fare:' .. GET('train:' .. i))` each imitated train leads to the same unknown fare, so that loop still took a round for each key.
Now only a call that repeats the last imitated one is not imitated, and the loop takes six rounds.

## A model review

It found no result or error that rests on an imitation. The rule had no mutant, and now has `ImitationIsCertified` and a simulator test.
On 3 × 3 processes, a loop over 24 wallets gave the exact total 422 times, while buyers changed them and leaders were killed, paused and cut off.
