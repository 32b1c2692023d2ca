# A write without a token landed late, because a block in its pipeline had one

Status: fixed. The simulator found it at 50e253c8, with `--lifetimes --seed 72002163`, in 30,000 fresh seeds of that mode.

## How it showed

A new leader inherited a batch of two shards that was long overdue, and proposed a new write of the same key before the batch had its timestamp. The other shard's clock was ahead, so the old write landed on top of the new one.
The seed missed the checker's bound by only 2.5 ms in 500, which looked like a limit drawn too tight. The trace showed that the rule had not fired at all, and a directed test then had the write land 5 s late.

## Cause

[The rule for overdue writes](../overdue-writes.md) passes over inherited parts that have a token. It asked `Part::has_token`, which means that applying the part may save a token. That is true of a batch if any one member has one.

## Fix

Only a token of the whole transaction exempts a part. So an inherited batch counts even if all its members have tokens, which costs its neighbours one retry after an outage.
Every other use of `has_token` is about saving or dating tokens. The delegate, which sets the limit, already judged each member by itself.

## Test

`an_inherited_write_overwrites_no_later_one_although_a_block_of_its_pipeline_has_a_token`, in `testing/sim/tests/sim/late_writes/fast_clocks.rs`, with the mutant `OneTokenCoversItsBatch`.
