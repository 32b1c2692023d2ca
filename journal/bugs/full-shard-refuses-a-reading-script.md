# A full shard refuses some scripts that only read it

Status: fixed in part. The rest is a limit, which [the manual](../../docs/commands.md#full-disks) states. See [why](../needless-refusals.md#what-is-a-limit).

## How it showed

In the simulator, during a review. A shard with full disks [promises](../../docs/commands.md#full-disks) any block of reads of that shard alone. But it refused a `MULTI` with an `EVAL_RO` and a `GET`,
if the script was quick or read a `TTL` or `PTTL`. That is fixed.

It still refuses a script that reads a `TTL` or `PTTL` in two cases:

- Its block has a `WATCH` or a `REQUIRE`, and its replies have over about 8 KiB. [Smaller ones](full-shard-refuses-removals.md) may wait in the log.
- The request reads more than one answer holds (8 MiB), or its block has thousands of commands. This case is known from the code.

The refusal is definite, and no answer is wrong. `PEXPIRETIME` is not affected.

## Cause

These requests count as writes. A quick script in a block is offered to the leader, which may run it again. One that is shown a lifetime, and cannot be answered from the records that it fetched,
[waits in the log for its time](script-sees-the-ttl-of-its-run.md#cost). Their replies would be logged, which a full shard does not allow.

## Fix

In part; see `Execution::on_full_shard`. If a full shard refuses a run that only read that shard and has no token, the request goes on as a read, and is not offered to the leader.
No other refusal has that effect, so one by a shard that is down comes no later than before.

- If no script is shown a lifetime, the shard certifies the run as a read.
- Otherwise the node fetches the records of the whole block at one instant. It runs the scripts and the other commands on them, at their time, as it does for a lone script.

A node cannot check a `WATCH` from records, and it cannot fetch more than one answer at one instant. The rest needs a read that can wait for its time without the log.

## Test

`a_full_shard_answers_a_block_of_reads_with_a_script`, in `testing/sim/tests/sim/full_disks/mod.rs`, and `nothing_that_a_full_shard_accepts_uses_up_its_reserve` on real disks.
`a_full_shard_gives_a_block_of_reads_the_same_replies_as_any_other`, in `crates/commands/tests/session/guesses.rs`, compares 112 blocks, some of which fail.

`a_full_shard_answers_a_script_that_must_wait_in_the_log_for_its_time`, in the first file, has a guarded block.

## Cost

On a full shard, such a block takes the refused attempt and then its reads. A script that turns out to write may be refused a round or two later.

## Attempts that failed

None.

## Review

A model review found no fault in the partial fix. A block is answered only if every record and page that its scripts and commands used came with the last answer, and a leader has vouched for that answer's time.
A run with observed commands is sent only as a fetch, which is always stale. A write, a token, a condition or a second shard keeps a block off this path, and a full shard's refusal adds at most one retry.

`a_full_shard_answers_a_block_from_one_instant` runs 324 blocks while keys change, pages move and a key expires between any two attempts. Each reply must be that of a sound shard at the last answer.
A block whose scripts are shown no lifetime is certified, so it is refused if its keys change before every attempt. On a full shard only deletes and expiry change them.
