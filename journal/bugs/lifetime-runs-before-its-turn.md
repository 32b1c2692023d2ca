# A lifetime runs before its transaction takes effect

Status: open if only another shard waits, and otherwise fixed. A model that listed the broken promises found it in the manual.

## How it showed

In the simulator, a block gave a key 50 ms, and waited 60 ms for its other shard. A reader still found the key missing after 55 ms, and it was gone as soon as the block had committed. No instant explains both.
A write of one shard that waited for a lock got its `OK` for a key that had already ended.

## Cause

A part whose verdict does not depend on the time kept the time of its proposal.

## Fix

A leader [dates](../dating.md) such a part if its turn comes late: by 10 ms, two round trips and 0.1% of the lifetime. Its verdict is the same at any time, and any release follows a date that is in the log, so this needs no level.

## What is left

- A shard that has voted promptly cannot know that another will get its turn late. Only dating every transaction that gives a lifetime would mend that, at six message delays in place of three.
- A new leader cannot date what its predecessor may have delivered.
- No fix is possible for the time after the turn. A reply that the network holds back uses up a lifetime in Redis too.

## Tests

`testing/sim/tests/sim/early_ends.rs`, with the mutant `WaitShortensLifetime`. There `a_lifetime_does_not_run_while_only_another_shard_waits` is expected to fail.

## Cost

A transaction of several shards that is late takes three more message delays, and can be refused during those. One of a single shard takes one more.

## Attempts that failed

Without the 0.1%, writes with lifetimes of 15 minutes were dated on links of 200 ms, and `a_dated_read_of_two_shards_is_answered_over_very_slow_links` failed.
