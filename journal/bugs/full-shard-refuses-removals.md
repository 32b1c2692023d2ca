# A full shard refused pops, `HDEL`, `EXPIRE`, reads across shards and new tokens

Status: open for requests that take over 16 KiB on the disk, and fixed for others.

## How it showed

A model checking the promises found that the consumers of a queue which had filled the disks could not drain it. Nor could a client whose reply was lost learn that its block had not run.

## Cause

The [allow-list](../full-disks.md#what-a-full-shard-accepts) went by a part's operations alone. These all take some room, and the leader did not know what was left of its followers' reserves.

## Fix

A part that adds no data is run before it is proposed, and is taken if it is cheap and fits in that second's ration (`delivery/flow/slack.rs`). One that stores anything also needs every full replica to have said that its reserve has slack,
which they do from level 3 on. So tokens can use up the slack, but not the room that deletes need.

## Test

`a_full_shard_takes_small_removals_deadlines_and_tokens` in `crates/cli/tests/cluster/full_disks.rs`. There `nothing_that_a_full_shard_accepts_uses_up_its_reserve` had pinned the refusal of `HDEL` and of new tokens.
It now saves tokens until they are refused, and must still delete and refill. In the simulator, `a_full_shard_reads_for_other_shards_unless_it_would_log_large_values` and the mutants of `room.toml`.
`refusing::a_full_shard_gives_a_large_value_to_a_block_that_writes_elsewhere` is expected to fail.

## Cost

Such a request reaches the leader once before it is refused, which logs a few bytes.

## Attempts that failed

Larger removals were considered. A pop can get a far larger element than its first run saw, and an inherited one cannot be refused, so no ration would bound them.
