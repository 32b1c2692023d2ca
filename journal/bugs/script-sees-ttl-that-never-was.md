# A script sees a time to live that its block did not give

Status: fixed.

## How it showed

A block of `SET k v NX EX 10`, `EXPIRE k 5000 NX` and a script that reads the `TTL` raced with a `SET`. `EXEC` said that the `EXPIRE` had worked, and
the script reported 10 s.

## Cause

A time to live was certified by the deadline from before the transaction alone. The results of a block's plain commands are not certified, so they
could lead from the same deadline to another.

## Fix

The executor notes the last deadline that a step has given each key. The script expects that (`Expected::GivenDeadline`), and the stored deadline only
if there is none.

## Test

`crates/commands/tests/session/scripts.rs`: `a_script_sees_the_lifetime_that_its_block_has_really_given`.

## Cost

The wire and disk formats have one more kind of expectation.

## Attempts that failed

None. Comparing the resulting deadline cannot work: it moves with the time, so `SET … EX` followed by `TTL` would never commit.

## Review

The change was read, and nothing found. No new case was staged.
