# A script that read 69,000 keys deposed their leader

Status: fixed before it was released. Found by a model testing [large scripts](../large-scripts.md).

## How it showed

A script read one field of each of 69,000 hashes, through a node of another shard. Reads of other keys waited for 670 ms, and the shard elected a new leader.

## Cause

The first attempt guesses that all keys are missing, so it is stale on all of them. In one turn, the leader validates it and collects every key's records. The limit on operations had been chosen by the attempt that commits, which takes about a quarter of that.

These are the leader's longest turns in CPU time, for a release build on a machine whose 32 cores had a load of about 200. The profile is flat.

| Script | Turn | Election |
| --- | --- | --- |
| `HGET` of 69,000 hashes | 370 to 600 ms | Yes |
| `HGET` of 40,000 | 190 to 290 ms | In one of two runs |
| 70,000 reads of 30,000 hashes | 150 to 180 ms | No |
| `GET` of 69,000 missing keys | 50 ms | No |
| `LPOS` 350 times in 20,000 similar elements, a cost of about 49 MB | 200 ms | No |
| In 0.4.0, `HGET` of 9,900 hashes | 40 to 60 ms | No |

## Fix

A script may have 30,000 keys. BullMQ therefore removes just under 5,000 finished jobs at once, in place of 10,000. Five of each job's six keys are missing and cheap, but a node cannot know that before it asks.

A limit of 30,000 operations would also have held the bound. But it would refuse scripts that 0.4.0 runs, and halve the stalled jobs that BullMQ can recover. Collecting fewer records in each round would allow more keys. We have not tried that.

## Test

`the_limits_on_a_scripts_keys_and_operations_are_exact` in `crates/commands/tests/session/backlogs.rs`. No test measures the turn.
