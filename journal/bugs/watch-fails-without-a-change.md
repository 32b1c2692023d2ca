# A `WATCH` can fail although its key has not changed

Status: open. A model that compared pipelines with Redis found both cases. 0.2.0 has them too. Nothing is applied, and a retry from `WATCH` succeeds.

## After a move

A missing key is watched, and its slot moves. `EXEC` gives null if the key was deleted, or all keys flushed, over five minutes before the `WATCH`. That showed 14 times of 14.

The source has forgotten the deletion, so the watch names none. The target still has its record, because it is idle or because the move dated that anew. `is_unchanged` takes any such record for a new deletion.

No fix was tried. One would have the watch carry its shard's clock, which needs a level. Timestamps can fall after a forced recovery, and a missed change is worse than a needless retry.

## Bits that stay the same

A `SETBIT` or `BITFIELD` that changes nothing fails a watch, unlike in Redis, since `Executor::edit` always writes. No fix was tried. Replicas must agree on versions, so it needs a level too.

## Test

`a_deletion_from_long_before_the_watch_is_no_change_at_a_new_owner` in `skein-data`, and `setting_a_bit_that_is_set_fails_no_watch` in `skein-commands`, are expected to fail.
