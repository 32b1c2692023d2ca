# A script gets "reads too much" for a path that only a guess led it to

Status: fixed.

## How it showed

A script read a position from a hash, and returned the two events after it from a sorted set of 10 MB. Every node of an idle cluster answered with the
error, unless the hash's name sorted first.

## Cause

The unfetched field was guessed to be absent, so the run asked for all events. The snapshot was filled in the order of names, and never reached the
hash's page.

## Fix

A snapshot is filled in the order of reading. A request that is stuck goes to the shard of its first guess alone, and fetches nothing ahead.

## Test

`crates/commands/tests/session/guesses.rs`: `the_records_of_a_wrong_path_do_not_crowd_out_the_guess_that_led_there`.

## Cost

None.

## Attempts that failed

None.
