# A block that only read several shards was always refused if its script read `TIME`

Status: fixed.

## How it showed

In a model review of [the limit on a script's `TIME`](script-commits-with-an-old-time.md), on real processes. `MULTI`, a script with `TIME` and a `GET`, a `GET` of another shard, and `EXEC` got `REFUSED` every time.
So did a `WATCH` or `REQUIRE` on the other shard.

## Cause

A leader takes a `TIME` that comes without a limit to be too old. But the delegate gave a limit only to writes.

## Fix

A read gets its limit too, if it has read `TIME`.

## Test

`a_block_that_only_reads_two_shards_may_have_a_script_that_reads_the_time` in `testing/sim/tests/sim/dating_costs.rs`.

## Cost

None.

## Attempts that failed

None was made.
