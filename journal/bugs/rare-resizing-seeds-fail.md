# Twelve of 250,000 simulated runs with resizing fail a check

Status: fixed. Found by the simulator, and traced by models.

## How it showed

`skein-lab sim --resize --seeds 77000000..77250000`, at 8b080db8. These runs also add and remove a shard, under all the simulator's faults.

| Check | Seeds | What it says |
| --- | --- | --- |
| Watches | 77147198 | A guard passed although its key was written after it was watched. |
| Changes | 77046935, 77168300 | The recorded changes lack a key that the shard has. Both runs end soon after a `FLUSHALL`. |
| Changes | 77006160, 77180490 | They make a token expired that the shard has as committed. |
| Tokens | 77081941 | A token was forgotten 1.6 s after its outcome. |
| StrictSerializability | 77187038 | The checker gave up its search for an order, which proves nothing either way. |
| Liveness | 77028600 | A shard never leaves. |
| Liveness | 77129575, 77137085, 77175096 | A leader does not come to rest. |
| Genuineness | 77152135 | A `NotLeader` went to a node that had no business with its sender. |

## Cause and fix

Four were Skein's: [a token that expired early](token-expires-early-after-a-slow-commit.md), and three times [a move that outlived its target](move-outlives-its-target.md). The others were the checkers'.

| Seeds | What the checker did | What it does now |
| --- | --- | --- |
| 77147198 | It counted the flush of a former owner's leftover copy as a write. | A flush counts only at the key's owner. |
| 77046935, 77168300, 77187038 | It looked before the last block was applied. | It waits for that, within the same deadline. A search that gives up is tried again in the order of the timestamps, and must still find a whole order. |
| 77006160, 77180490, `--moves` 91077924 | It compared a forgotten token in a former owner's store with the new owner's. | A token that its shard has forgotten, and that another shard has saved since, need only equal an earlier row. |
| 77028600 | One deadline covered a doomed move, its cleaning up and its repetition. | The time counts anew, once, when the moves from before the end of the faults have all failed. |
| 77152135 | It took amiss a `NotLeader` for a permitted tick. | It permits that reply. |
| One in 27 of `--storage --resize` | It aimed faults at the removed shard. | It picks the shard that now owns the keys in use. |

## Review

A model that had not written the changes found three of them looser than needed, and they were tightened as it proposed. The deadline had been renewed by a move that succeeded,
every forgotten token had been exempt, and the faults could hit a shard without the keys in use.

The first guesses about 77147198 and 77046935, a move's copy and a removed shard's store, were near and wrong.

## Test

`.ci/run` sweeps `--moves`, `--resize`, `--lifetimes` and their combinations, with and without `--storage`.
