# Fixing the worst bugs of 0.4.0

Models that tested 0.4.0 as users would left 71 failing scripts. This entry covers the 29 that lost data, answered wrongly, stopped a shard or broke security. [Each bug](bugs/README.md) has a file of its own.

28 of them now hold. [A key still outlives its deadline after a power cut](bugs/key-outlives-its-deadline-after-a-power-cut.md), which nobody has attempted.

## Level 3 still runs

The rule was that a release runs two levels. But a cluster of 0.4.0 may never have been finalized, and its upgrade should roll too. Deleting the gates of level 4 would also have touched most files that the fixes were changing. So this release runs levels 3 to 5, and CI builds both 0.3.0 and 0.4.0.

## What fresh testers found in the fixes

A model that had not written a group of fixes tried to break it. Every group had a fault.

| Fixes | Found | Now |
| --- | --- | --- |
| Held parts, revisions, flushes | After a forced recovery, a new leader drops a held part. The test that should have shown it did nothing. | [Open](bugs/new-leader-drops-a-held-part.md) |
| Late writes | A script's arguments counted as written bytes. | Fixed |
| Events | A subscriber to many keys was disconnected at once. | [Fixed](bugs/wide-subscriber-is-disconnected-at-once.md) |
| | A large overwrite disconnects subscribers. | [Open](bugs/large-overwrite-disconnects-subscribers.md) |
| Secret seeds | [False `del` events](bugs/del-events-follow-another-seed.md), and [an import that could not replace](bugs/import-cannot-replace-large-strings.md). | Fixed |
| Large scripts | They deposed a leader. | [Eased](bugs/script-on-many-keys-deposes-a-leader.md) |
| Backups in an outage | A move to an empty shard ended the tail. | [Fixed](bugs/tail-misses-a-new-shard.md) |
| | [A flush does too](bugs/flush-in-an-outage-ends-a-shards-tail.md), and [a restore may not resume](bugs/restore-of-a-growing-tail-cannot-go-on.md). | Open |

Nobody has tried to break the testers' own fixes.

## Tests that changed

Three mutants survived the fixes, because a new rule now defends against the same bug.

- `DecidedScriptPassesLostDelivery` also takes out the holding of a contradicted part.
- `StuckBatchHoldsUpTheNext` also takes out the limit on waiting in line.
- The test of `WholeSecondsAreBlamed` now also sends its script under a token, since a write's deadline ends one without.

The test of an export's import now ignores the order of a hash's fields, which follows the secret seed. A unit test of the sessions' audit got new inputs, since that audit now allows 2 s and not 2.2. The test of tables' parity now opens the oldest fixture, where it took any. A second model has checked only the last of these.

## The recorded check

A model extended the outside checker, until it found in 0.4.0 the refused sale, the double sale, a late write and a lost event. On the fixed build, ten rounds that aim at those four held, and so did one round with an upgrade from 0.4.0. Two rounds under the full load raised alarms:

| Alarm | Trace |
| --- | --- |
| A token's outcome stayed unknown for a minute. | [A crowd starved](bugs/crowd-on-two-shards-counters-starves.md), as it does on 0.4.0. In that round the search for an order also timed out for two groups, so those were not judged. |
| A `del` event had no cause in the feed. | The record has a script that deleted the key and then flushed its database. The event is true, and the feed shows only the flush. |

## What the fixes cost

Both builds were without the compiler's profile, and ran in turn three times on 32 cores, 0.4.0 first. The main job ran as `scripts/measure --shards 8 --rate 100000 --duration 15s --fault kill`, and again with `pause`. Every audit was clean.

| | 0.4.0 | Fixed |
| --- | --- | --- |
| CPU for a booking, in µs | 126 to 129 | 129 to 132 |
| Cross-shard p99 with a kill, in ms | 35, 34, 37 | 36, 43, 39 |
| The same with a pause | 39, **341**, 42 | **49**, 42, 43 |

Bold runs did not hold. In the first the load generator itself was late. In the second, the p99 outside the fault was 52 ms.

The hot sales of `scripts/beside-valkey` ran for 2 s each, without link delays. **They are slower in all 18 pairs,** and that is not traced.

| Sales a second | 0.4.0 | Fixed |
| --- | --- | --- |
| One train, 50 buyers | 6,939; 6,595; 6,628 | 6,655; 5,995; 5,762 |
| One train, 1,000 buyers | 13,950; 13,727; 12,828 | 13,451; 11,186; 11,441 |
| One train, a pipeline of 100 | 12,422; 12,841; 11,549 | 11,820; 11,139; 10,365 |
| A named key, 50 buyers | 6,288; 6,459; 5,939 | 6,167; 5,577; 5,675 |
| A named key, 1,000 buyers | 17,253; 17,530; 18,114 | 16,438; 16,641; 15,641 |
| Any train, 50 buyers | 12,861; 13,225; 12,874 | 12,399; 12,381; 11,998 |

## Leads

- Hot pipelined scripts without tokens got about four times as many refusals as on 0.4.0, in two runs each on an overloaded machine.
- At 3 to 10 Mbit/s, pipelines of large values take up to twice as long as on 0.4.0, and some are refused.
- A leader that reuses its vote's run does not replay it. A bug that shows only in a replay would still stop the followers.
- The large tariff charges `LPOS` too little. That can change only until level 5 is released.
- `backup --follow` never reads its credentials again, and `prune-backup` trusts its own machine's clock.
- The Rust client probably reports a script's named decline as `Declined`.
