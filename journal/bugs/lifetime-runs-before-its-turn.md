# A lifetime runs before its transaction takes effect

Status: closed by [defining when a TTL starts](../promises-instead-of-cures.md). The fix below was part of 0.3.0, and has been removed with its tests and mutants. A model that listed the broken promises found the bug in the manual.

## How it showed

In the simulator, a block gave a key 50 ms, and waited 60 ms for its other shard. A reader still found the key missing after 55 ms, and it was gone as soon as the block had committed. No instant explains both.
A write of one shard that waited for a lock got its `OK` for a key that had already ended.

## Cause

A part whose verdict does not depend on the time kept the time of its proposal.

## Fix

A leader [dates](../dating.md) such a part if its turn comes late: by 10 ms, two round trips and 0.1% of the lifetime. Its verdict is the same at any time, and any release follows a date that is in the log, so this needs no level.

A shard that has voted promptly cannot know that another will get its turn late. So the leader now votes last, as it does for a counter that is being read, and the other shard's wait becomes its own.
It does not if 0.1% of the lifetime is more than a request may wait, which spares a booking's hold of 15 minutes.

If two shards want to vote last, as when both give lifetimes, neither can. Dating both would not help: a leader that hears late of the other's lock cannot tell a late turn from a slow link, so a date at the start of that span may be early,
and one at its end [may be late](lifetime-begins-after-a-later-time.md). So from level 3 each first says only that it has its lock, with `Dating::Later`. It takes its usual step once all have said as much.
Every span then begins after the last turn. That word is greater than all others, so a third shard that needs a date waits for what follows it.

## What is left

- A script's [decider](../contended-scripts.md) needs the other shards' votes before its own turn, so they cannot wait for that.
- No fix is possible for a failover. A new leader has the same log whether its predecessor died before the vote, or after it had delivered the transaction and shown its deadline to a reader. In the second case it must keep that deadline.
- No fix is possible for the time after the turn. A reply that the network holds back uses up a lifetime in Redis too. Here the last message between two leaders can as well, while both hold their locks.

## Tests

`testing/sim/tests/sim/early_ends.rs`, with the mutants `WaitShortensLifetime`, `OthersWaitShortensLifetime` and `TwoLifetimesGoFirst`. There `a_scripts_lifetime_does_not_run_while_its_decider_waits` is expected to fail.

## Cost

A transaction of several shards that is late takes three more message delays, and can be refused during those. One of a single shard takes one more.
One in which just one of several shards gives a short lifetime takes four in place of three. If it also adds to a counter that is being read, that shard no longer votes last, so a failure can leave the counter in doubt.
If several shards give one, it now also takes four, or seven in place of six with a date. Each of those leaders sends one more message to each other.

## Attempts that failed

For a decider, the other shard made an offer in place of its vote, valid for as long as a turn is not late. That passed the open test. But a late decider then had to vote on a stale run, and at a hot key every turn is late if the other shard commits slowly.
In 2 s of the simulator, 32 clients completed 9,295 such scripts in place of 9,316. With that shard's followers 10 ms further away it was 78 in place of 3,778, and with 20 ms 9 in place of 2,400, with 7 refusals.

Without the 0.1%, writes with lifetimes of 15 minutes were dated on links of 200 ms, and `a_dated_read_of_two_shards_is_answered_over_very_slow_links` failed.
