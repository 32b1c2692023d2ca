# Forcing a move's source made both shards delete the moved slots

Status: fixed. Found by a model testing the promises. 0.2.0 has it too.

## How it showed

A move succeeded, and its target's leader died before the followers had the flip's end. The source then lost its disks, and was forced to start. The target served the slot without any of its keys, although it had lost no disk.

## Cause

The forced source refused the flip, so the target abandoned it and deleted the rows. But other nodes had heard of the move, so both shards then adopted it. With a forced target, the source would likewise serve the slots again until it heard of the move, and then delete those writes.

## Fix

A forced shard sends the moves that it was told of before it answers a query about a transaction. A leader whose flip is refused, and who knows of the move, delivers the flip at the move's epoch. That is the timestamp at which it was decided. No format changes, so it needs no level.

## Test

`histories::flips::a_target_keeps_its_rows_…` catches `LostFlipIsAbandoned`. `a_target_hears_…` catches `RefusalOvertakesNewsOfFlip`.

## Cost

One lookup for each refusal that a leader learns of, and one more message for each query at a shard that was forced.

The news and the refusal are two messages, so [the news could still be lost](forced-shards-news-of-a-flip-is-lost.md).

## Attempts that failed

None was built. The target could have adopted the rows of an open move. But if it had gone back to an old disk itself, it would have only some of them.
