# A BullMQ queue stopped for good once 1,000 jobs were due

Status: fixed at level 3. Found by a model testing job queues.

## How it showed

With 1,000 delayed jobs that had a priority, every fetch got `ERR transaction is too large`, and no job ran again. With `removeOnComplete: {age}`, jobs that had succeeded were recorded as failed.

## Cause

BullMQ's scripts work in batches of 1,000 jobs, which passed the limit of 10,000 operations. The error undoes the script, so the next call meets the same batch. A client can split a block, but not its framework's script.

## Fix

A script's operations are bound by what a leader charges for them: 256 bytes each, beside their keys and values, within the 16 MiB that a run may cost. Blocks, procedures and merged scripts keep the count. Merged scripts that pass it are run apart.
A leader may run a script again, so this needs level 3.

## Test

`at_level_4_a_script_is_bound_by_its_cost_and_not_by_a_count_of_operations` in `crates/commands/tests/session/stamps.rs`.

## Cost

The largest script has about six times as many operations, and takes its leader that much longer. In a debug build on a busy machine, 55,000 `SET`s delayed another client by 63 and 87 ms, and 9,000 by 19 ms.

## A script with too many keys held up its shard

A model testing limits found that `EXPIRE` on 22,000 keys made a bystander wait 0.29 to 0.39 s. A key takes a leader far longer than a further step on it. So a script may have no more keys than a block, which is 10,000. With 9,000 the wait was 0.10 to 0.19 s, in a debug build.
`at_level_4_a_script_has_no_more_keys_than_a_block` in `crates/commands/tests/session/scripts.rs` tests that. Level 5 has [other limits](../large-scripts.md).
