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

## Review

Its control requests are refused on a starved machine, so they were sent to the old and the new binary in turn. On a busy machine neither refused any of 75 (medians 157 and 194 ms).
On two overloaded cores the old one refused 4 of 33 and the new one 9 (medians 735 and 694 ms). Both fetch the wrong path's 8 MiB once, by the bytes that they send, and that fetch must meet the deadline.
