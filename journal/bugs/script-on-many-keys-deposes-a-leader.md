# A script that read 69,000 keys deposed their leader

Status: open for [the delay](#what-is-left). The election is fixed. Found by a model testing [large scripts](../large-scripts.md).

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

A limit of 20,000 keys came first. It left elections, and cost BullMQ two thirds of its backlog. These have replaced it:

- **A leader says that a long turn is coming.** When a large part arrives, it asks its followers for the patience that a new leader gets after a busy one, which is 1.2 s in place of 0.3 s. It does no expensive work for 35 ms, so that they all hear of it first.
- **A stale attempt stops at 10,000 stale keys,** and collects records only while they fit in its answer. It no longer runs a stale key's writes twice.
- **A search costs what it takes.** [The prices](../large-scripts.md#prices) were measured.

With six nodes on an overloaded machine, five such scripts in a row changed the leader before, and not after.

## Cost

The first expensive large script in 10 s waits 35 ms. For 10 s after one, a leader whose loop hangs while its process answers is replaced after 1.2 s. One that is dead, paused or cut off is replaced as soon as ever.

A script takes a further round for each 10,000 keys that it must fetch. On database 0 that counts toward the 2 s that it has without a token.

## What is left

A part still runs in one turn. At a load of 90 on 32 cores, another client's longest wait fell from 1,383 to 568 ms beside `HGETALL` of 20,000 hashes, and from 452 to 338 ms beside the searches. Beside `HGET` of 20,000 it rose from 266 to 317 ms, in one run each.
The cure is to run a large part on another thread.

## Tests

`testing/sim/tests/sim/large_scripts.rs`, with the mutants of `large_scripts.toml`, and `crates/data/tests/parts/tariffs.rs`. `testing/known-bugs/script-on-many-keys-deposes-a-leader.py` measures the wait. That depends on the machine's speed, so CI does not run it.
