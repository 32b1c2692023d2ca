# One block with far too many reads keeps a shard without a leader

Status: fixed.

## How it showed

A block with a `SINTER` and 9,000 `HKEYS` held the leader's event loop until it was deposed, and was then resent to the next.

## Cause

A part with expectations goes on after a failure, which may be reported only if they all hold. Outputs do not count toward the cost, so each further
step read and sorted 8 MiB almost for free.

## Fix

After the first failure, a read of a value that no script saw is skipped, and the outputs of all other steps count toward the cost. An output that is
too large counts as 8 MiB there, and wherever a script sees it, since a loop of `pcall` had the same effect.

## Test

`crates/data/tests/parts/expectations.rs`: `after_a_failure_only_the_reads_that_a_script_saw_are_run`,
`after_a_failure_the_outputs_of_writes_count_toward_the_cost` and
`outputs_that_are_too_large_count_toward_the_cost_even_if_a_script_catches_the_error`.

## Cost

A script can no longer catch the error of a result over 8 MiB with `pcall`.

## Attempts that failed

Skipping the reads alone. An `LPOP` whose output is too large writes, removes nothing, and could be repeated for free.

## Review

The change was read, and nothing found. A search for other work that the meter misses found [shifts in a full page](changes-to-a-full-page-depose-the-leader.md).
