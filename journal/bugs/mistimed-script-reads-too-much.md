# A script that read 19,000 `TTL`s sometimes "read too much"

Status: fixed. Found by a model testing the limits of scripts.

## How it showed

The same script committed in some runs, and in others got the permanent error `script reads too much`. On a busy machine that was 6 of 14.

## Cause

Some `TTL` had changed before the commit, so the run was stale. The answer was cut off at its limit, and brought only records that the node had. Two such answers in a row were taken to mean that no answer can hold what the script lacks, though the keys whose `TTL`s had changed had merely crowded out the rest. This is by reading, and by the effect of the fix.

## Fix

A run that is narrowed to the key which it lacks no longer has its lifetimes checked, so they take no room in its answer. The error then came in none of 45 runs with 9,900 keys, against 2 of 15 before.

An answer that brings nothing new, and says that only the time was wrong, counts as a change. So the script runs again, and is in the end `REFUSED`, like any other that keeps losing.

## Test

`a_narrowed_run_cannot_be_stale_for_its_time` and `a_run_that_was_wrong_only_about_the_time_needs_no_larger_answer` in `skein-commands`.

## Cost

None. Such a script is still [often refused](ttls-of-several-shards-can-be-refused.md).

## Attempts that failed

The second rule alone did not end the error. A run that still lacks some keys is stale for more than its time.
