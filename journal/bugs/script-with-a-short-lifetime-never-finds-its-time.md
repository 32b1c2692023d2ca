# A script that gave a short lifetime and read it back was always refused

Status: fixed.

## How it showed

In the simulator, in 12 of 70,000 seeds with absolute deadlines. A script gives a key a lifetime, and reads its `PEXPIRETIME` and then its `PTTL`. If no leader could run it, and it
got its locks only after that lifetime and later than its first guess, it was refused however often it was sent. Nothing was applied.

On real processes, with delays of 15 and 40 ms and lifetimes of 5 and 20 ms, ec523ab refused 36 of 36 such scripts. With the fix all 36 committed, each once.

## Cause

Validation works out the deadline from what is left. Of a deadline that has passed nothing is left, so it seemed to be another one. The run then counted as having lost a conflict,
and its node learns [the delay](script-misses-its-time.md) only from runs that have not.

## Fix

If nothing is left, and the deadline that the script saw has passed too, the run is only mistimed ([`validate.rs`](../../crates/data/src/script/validate.rs)). It is stale as before.

## Test

`a_script_that_pins_a_lifetime_shorter_than_its_delay_finds_its_time` in `testing/sim/tests/sim/forecasts.rs`. Without the fix the script is refused.

## Cost

None.

## Attempts that failed

None.

## Review

A model review found no fault. The change decides only whether a stale run counts as a conflict, and at most six runs are excused. No run commits that was stale before.
Replicas do not work out a stale verdict again, so logs of earlier builds replay as they did.

On real processes, 1,375 scripts with lifetimes of 1 to 600 ms committed while leaders were killed or paused 13 times. Each was applied once. No deadline was less than its lifetime after the request,
every `PTTL` fitted its `PEXPIRETIME` at an instant of the request, no key ended early or late, and four leaders in turn had the same data.
The `PTTL` of such a script is 0 if its deadline passes before the commit, as [the lifetime counts from the run](../../docs/scripts.md).
