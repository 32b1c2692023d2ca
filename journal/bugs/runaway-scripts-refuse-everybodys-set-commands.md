# Runaway scripts get other clients' short scripts and set commands refused

Status: fixed.

## How it showed

Thirty connections sent `while true do end`. Another client's `SINTERCARD` and its script of a few milliseconds were refused most of the time.

## Cause

Slow scripts and procedures shared 2 to 8 threads, first come first served. A runaway kept its thread for half a second, and what waited 100 ms was
refused.

## Fix

A slow run is first a brief one of about 20 ms, for which it may wait 0.7 s. Only one that needs more starts again as a long run, and those leave two
threads free. Connections whose last run was long come last among the brief ones.

## Test

`crates/server/src/frontend/slow_scripts.rs`: `runaway_scripts_leave_threads_to_other_connections_which_go_first` and
`a_brief_run_may_wait_longer_than_a_long_one`. `crates/commands/tests/session/scripts.rs`:
`only_a_script_that_runs_long_needs_a_long_run_and_marks_its_connection`.

## Cost

A long script wastes 20 ms once. Two more threads may each hold 8 MiB of Lua's memory, 16 MiB of records and a reply, which the manual's figure for floods includes. Long runs still compete with
runaways, and may be refused.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.
