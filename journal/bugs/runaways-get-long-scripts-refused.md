# A few runaway scripts get other long ones refused

Status: fixed. A model [checking the clients](../client-check.md) found it.

## How it showed

Two to eight connections with endless scripts take all of a node's threads for long runs. Another script that needs over 20 ms is then refused. Shorter ones are not.

## Cause

A run cannot be suspended, and a runaway is known only after its second. A long run waited 100 ms for a thread.

## Fix

A long run is a suspect if the last one of its connection, or of its script, has used up its steps. Suspects go last and leave one thread to the others. A node remembers 256 such scripts, and forgets one when a long run of it ends in time.

A new runaway is not known yet. So one run for each thread waits for those in progress, however long they take. Only further ones are refused after 100 ms, as in any overload.

Four connections sent endless scripts to a node with two threads for 12 s, beside one client with a script of about 0.15 s. That client's refusals, in one run each on a busy machine:

| The runaways | Before (release build) | After (debug build) |
| --- | --- | --- |
| Keep their connections and their text | 26 of 33 | 0 of 40 |
| Reconnect for each request | 22 of 34 | 1 of 36 |
| Change their text for each request | 26 of 32 | 0 of 39 |

A client that changes both each time is a crowd of long scripts like any other. So is the first wave of runaways, if they are at least twice as many as the threads.

## Test

In `crates/server/src/frontend/slow_scripts.rs`: `a_long_run_outlasts_the_runaways_before_it`, `one_long_run_may_wait_for_each_thread` and `suspects_leave_a_thread_for_long_runs_and_go_last`.
`a_connection_remembers_whether_its_last_long_run_ran_away` is in `crates/commands/tests/session/pipelines.rs`.

`a_brief_run_may_wait_longer_than_a_long_one` demanded this bug's refusal of the first long run in line. It now demands that of a suspect.

## Cost

Runaways have one thread less, so more of them get `REFUSED` in place of their error. So may a sound call of a script that runs away for other arguments. In an overload, a long script can wait for one whole run before its own.
