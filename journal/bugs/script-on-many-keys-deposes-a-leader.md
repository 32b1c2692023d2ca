# A script that read 69,000 keys deposed their leader

Status: open, and eased. The worst scripts are [still near the bound](#what-is-left). Found by a model testing [large scripts](../large-scripts.md).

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
| `HGET` of 30,000 hashes with 20 fields | 260 to 520 ms | In two of three runs |
| The same of 20,000 | 200 to 310 ms | In one of three runs |
| `GET` of 69,000 missing keys | 50 ms | No |
| `LPOS` 350 times in 20,000 similar elements, a cost of about 49 MB | 200 ms | No |
| `LPOS` 2,300 times in 20,000 short elements, which is too expensive | 240 to 310 ms | In one of three runs |
| In 0.4.0, `HGET` of 9,900 hashes | 40 to 60 ms, or 120 with 20 fields | No |

## Fix

A script may have 20,000 keys. We tried 30,000 first, which larger hashes broke. BullMQ therefore removes about 3,300 finished jobs at once, in place of 10,000. Five of each job's six keys are missing and cheap, but a node cannot know that before it asks.

A lower limit on operations would refuse scripts that 0.4.0 runs, and BullMQ would recover fewer stalled jobs. Collecting fewer records in each round would allow more keys. We have not tried that.

## What is left

On that machine, the same turn's CPU time varied by a factor of two. So we have not shown that 20,000 large hashes keep a leader within 250 ms.

No limit at the client's node bounds the searches. A first attempt guesses that the list is missing, and the leader then searches up to its own limit. The cure would be a higher price for each element in the large tariff.

## Test

`the_limits_on_a_scripts_keys_and_operations_are_exact` in `crates/commands/tests/session/backlogs.rs`. `testing/known-bugs/script-on-many-keys-deposes-a-leader.py` measures the wait. That depends on the machine's speed, so CI does not run it.
