# A batch of an interrupted import lands after the next import

Status: fixed. A model testing operators' tools found it in 0.4.0.

## How it showed

A leader was paused during an import, which was interrupted and run again. The applications started. When the old leader resumed, it read the dead import's requests, and they committed. With `--replace` that undid up to 400 acknowledged debits. Without it, deleted keys came back.

## Cause

Each batch has a token, so the bound on late writes does not hold for it. Whoever uses a token must settle it, and a dead process cannot.

## Fix

Each batch requires that the key `skein-import:running` of its database has a random value. Every import deletes that key when it begins, and again when it ends. A live import that is declined sets it anew, or takes the value that another has set, so two can still run at once.

With several shards, most batches now span two: their own, and that key's. A key for each shard would have spared that, but the next run could not find those keys after a resize.

Writes without tokens would have the 2 s bound and need no key. But they can be refused in a long queue, and a proxy can lift their bound.

## Test

`import::faults::a_batch_that_a_stalled_leader_holds_does_not_land_after_the_next_import` in `skein-cli`.
