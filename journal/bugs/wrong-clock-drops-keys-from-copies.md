# A wall clock that was wrong for a second took live keys from an export, or from later restores

Status: fixed. Found by a model testing backups.

## How it showed

One leader's clock was two hours ahead for a second. An export then had none of 200 sessions. If slots moved in that second, later restores lacked the sessions in them.

## Cause

The export judged deadlines by the latest wall time of any transaction. The replay of a move shifted deadlines by the two shards' offsets from their wall clocks, which assumes that those agree.

## Fix

Both use only the shards' own times. An export leaves a key out if its owner's time had passed the deadline. A move shifts deadlines by the difference between the times that its two ends gave the flip. Backups of 0.2.0 have those times too.

## Test

`backup::clocks`.

## Cost

A flip that reaches its target late lengthens the restored lifetimes by as much. An export can show a key on an idle shard that expired during the mark, with its true deadline.
A clock that is wrong at the cut itself still shifts its shard's Unix deadlines, as it does those of `EXPIRETIME`.
