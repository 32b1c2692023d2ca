# Large replies from other shards can use up a small disk's reserve

Status: open.

## How it showed

Shard 0 had disks of 128 MiB with 14 MiB free. Four blocks came at once, each with a small `SET` on shard 0 and an `MGET` of 7 MB on shard 1. All committed, no byte was left free, and shard 0 still refused `DEL` 30 s later.
With the whole margin of 64 MiB, 24 such blocks did no harm.

## Cause

Every shard of a write logs the replies of all, and keeps them in its checkpoints until the delegate releases them. A leader learns their size only after its own vote, when it can no longer refuse.

## Fix

None. A part would have to name the other parts' output quotas, so that its leader can count them before it votes. The usual quotas add up to 8 MiB, so a delegate would have to begin with small ones wherever a shard has small disks.

## Test

`the_replies_of_other_shards_count_against_a_small_margin` in `testing/sim/tests/sim/full_disks.rs`, which is expected to fail.

## Cost

None.

## Attempts that failed

A rest after each large delivery changed nothing, because all four transactions had their votes by then.
