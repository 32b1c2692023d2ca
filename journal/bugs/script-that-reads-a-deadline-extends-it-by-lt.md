# A script that read a key's `PEXPIRETIME` could lengthen its lifetime by `LT`

Status: fixed.

## How it showed

In a directed test. A script read a `PTTL`, shortened a lease with `PEXPIRE … LT`, and read its `PEXPIRETIME`. Its fetch took 100 ms, and the lease ended 50 ms later than before.

## Cause

[An earlier fix](script-that-reads-a-deadline-ends-it-early.md) makes a pinned deadline later by the time that the request has taken. `LT` was tested without that time.

## Fix

The executor notes the deadline that `LT` has replaced, and the pinned one stays before it. If another client has brought it forward since the run, the run is stale.

## Test

`crates/commands/tests/session/scripts.rs`: `a_script_that_reads_its_deadline_does_not_lengthen_a_lifetime_by_lt`.

## Cost

One more run in that race.

## Attempts that failed

None.

## Review

The test fails without the fix. Read for `LT` twice, after `GT`, after an absolute deadline and after a pinned one. None ends later than the deadline that it replaced.
