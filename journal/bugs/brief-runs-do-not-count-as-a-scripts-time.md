# A script with many short rounds was refused for ever

Status: fixed. Found by a model [reading the code](../stricter-checks.md).

## How it showed

A script without a token that needs 200 fetches and 15 ms for each run takes 3 s on an idle cluster. It got `REFUSED` each time, and not the error that asks for a token. And after a stall, one with 12 fetches could get that error wrongly.

## Cause

The estimate of a script's least time left out runs of under 20 ms, and counted the node's round trip for each fetch, even if that was measured in a stall.

## Fix

Every background run counts. A fetch counts as the script's own quickest one, and as two of the node's round trips at most.

## Test

`nor_is_one_that_is_late_by_many_brief_runs` and `a_round_trip_that_was_measured_in_a_stall_gives_no_script_an_error` in `crates/commands/tests/session/stamps.rs`.

## Cost

None. The estimate is still a lower bound, so a script that needs only a little over 2 s can get `REFUSED`.
