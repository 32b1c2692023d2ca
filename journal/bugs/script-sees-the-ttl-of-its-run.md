# A script can see more of a lifetime than a read that is ordered before it

Status: open.

## How it showed

In a directed test, and [on real processes](../promise-check.md#time-against-order-on-3b40752). A script reads `PTTL hold` and sets `sold`. Before it commits, another client sees less of the lifetime, and then `sold` absent.
No single instant explains the script's `PTTL` and its write, so it breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable).

It takes a script that is certified after its run, and that the leader cannot run again: one of several shards, even if it only reads, or one that needs more work or other keys than a leader has at hand. The excess is the time between its run and its commit.
The key is alive at the commit, or the script runs again. `PEXPIRETIME` is not affected.

## Cause

A script runs before it holds any lock. Certification compares the deadline that it saw, but cannot compare the time, which has always moved on.

## Fix

Only in part. A leader [runs a script of its shard alone again](../dating.md#scripts) at its date, if it can.

## Test

`testing/sim/tests/sim/dating.rs`: `a_script_of_several_shards_sees_no_more_of_a_lifetime_than_a_read_before_its_write`, which is expected to fail.

## Cost

None.

## Attempts that failed

Dating was built, and does not reach this case. These were not built:

- Making the run stale if its shard has shown a later time to anybody since. Any `TTL` or expiry shows one, so on a shard in use such a script would always be refused.
- Running the script while it holds its locks. Its keys are known only once it has run, and they would stay locked on all its shards for as long as its node takes, or is down.
