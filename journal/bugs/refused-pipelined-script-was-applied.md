# A pipelined script was refused, and applied all the same

Status: fixed. Found by a model testing pipelines beside a paused shard.

## How it showed

Sales read a fare on one shard, and took a seat on another unless the train was sold out. The train's shard was paused for 0.7 s. Some sales got `REFUSED`, and were among the sold seats.

## Cause

In its node's run such a sale found no seat. A unit that only reads counts as a separate one on each shard, so the fare's shard was told that it could withdraw that read by itself. In the decider's run the sale found a seat. The decider compared only its own shard's spans with the old ones, and an earlier sale of the pipeline had already joined its key to both shards. When the fare's shard withdrew the read, the node refused the sale.

## Fix

A decider's run counts only if the spans of every shard stay the same (`Sharing::hold_for`). It has the other parts already, so nothing new is sent.

Treating every script as a unit that may write would have cured it too. But a node of 0.4.0 would still send the narrow spans, and scripts that only read would stay locked behind a failed shard.

The other places that accept a new run are safe. `Prepared::replace_parts` works out the spans anew before anything is sent, and a share must use the same keys in the same way.

## Test

The simulator's `spans::a_sale_whose_read_is_withdrawn_does_not_write_in_the_deciders_run`, and the mutant `DeciderComparesOnlyItsOwnSpans`.

## Cost

A pipeline in which such a sale turns from a read into a write, or back, is stale and is sent again. A decider of a pipeline that can be withdrawn decodes the other parts.
