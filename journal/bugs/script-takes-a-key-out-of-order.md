# A script could write a key after a later timestamp, so the feed had the two writes reversed

Status: fixed.

## How it showed

Only by reading: the simulator's check of the order had an exception for keys that a script takes in its turn. A directed test then left `abb` in the store, and `a` in a copy made from the feed.
10,000 seeds, a fifth of them with a reader, had not shown it. Clients never got a wrong answer.

## Cause

A script that has waited is run again, and may then need a key that it has not locked. It took any key that was free, even if a transaction with a later timestamp had just used it. That was a valid order of locks, but not that of the timestamps.

## Fix

While a script waits, the leader keeps the latest timestamp of each key whose transaction ends, by its hash. A script takes no key with a later one, and is run again by its delegate instead. The simulator's exception is gone.

Giving the script a later timestamp would not do, since everything behind it on other shards would have to move too.

## Test

`a_script_takes_no_key_that_a_later_timestamp_has_written_at_once` and its twin in `testing/sim/tests/sim/changes.rs`, with the mutants `ScriptTakesKeyAfter…`.

## Cost

One insertion into a hash table for each key, on a leader at which scripts wait. It was not measured by itself.
