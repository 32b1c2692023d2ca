# A full shard refuses some scripts that only read it

Status: open.

## How it showed

In the simulator, during a review. A shard with full disks [promises](../../docs/commands.md#full-disks) any block of reads of that shard alone. But it refuses a `MULTI` with an `EVAL_RO` and a `GET`,
if the script is quick or reads a `TTL` or `PTTL`. From the code, it also refuses a lone script that reads a lifetime and more than one answer holds (8 MiB).

The refusal is definite, and no answer is wrong. Sent one by one, the same commands are answered.

## Cause

These requests count as writes. A quick script in a block is offered to the leader, which may run it again. One that is shown a lifetime, and cannot be answered from the records that it fetched,
[waits in the log for its time](script-sees-the-ttl-of-its-run.md#cost). Their replies would be logged, which a full shard does not allow.

## Fix

None yet. A quick script could be sent again as a read after the refusal, as a lone one is. One with a lifetime needs a read that can wait for its time without the log.

## Test

`testing/sim/tests/sim/full_disks.rs`: `a_full_shard_answers_a_block_of_reads_with_a_script`, which is expected to fail.

## Cost

None.

## Attempts that failed

None was made. A second attempt after a refusal could also delay the refusal on a shard that is down.
