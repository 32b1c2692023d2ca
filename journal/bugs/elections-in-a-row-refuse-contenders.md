# Elections in a row get contending requests refused

Status: open, except for a few contenders that need the same shards, on disks that save within 70 ms. A model found it while tracing [a failure in CI](ended-doubt-refuses-a-free-key.md).

## How it showed

Three clients wrote and read the same keys on three shards, for 90 s, at a load average of about 200 on 32 cores. That other bug was fixed by then, and none of the refusals that were looked at came before 0.7 s.

| Restarts of nodes | Requests | Refused |
| --- | --- | --- |
| 0 | 3,474 | 0 |
| 126, with every message logged | 1,732 | 16 |
| 117, likewise | 1,773 | 13 |

## Cause

Nodes without data restart in 300 ms, and each restart costs its shard one or two elections. The shards are not in step, so a request of three shards met four or five elections before its deadline. On that machine each took 50 to 80 ms.
In each, a leader abandons what is in the way of others or behind a transaction in doubt, to keep a failed shard from holding up a healthy one. The retry has no precedence over newer requests.

## Fix

Nobody gained from those abandonments, since all at the keys needed the shard that was electing. So for a second after one of its shards has changed leaders by plan, a transaction keeps its place
if all others at its keys need exactly its shards. At most 16 locks are looked at. Anybody else who comes to those keys has it abandoned as before, and failures without a handover are treated as before.

Refusals in the simulator, over seven schedules of 30 s with a restart every 0.25 to 2.5 s:

| A save takes | 40 ms | 50 | 60 | 70 | 80 | 100 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 21 | 18 | 2 | 49 | 130 | 182 |
| Now | 0 | 0 | 0 | 0 | 5 | 15 |

It was not measured on real processes.

## What is left

With slower saves, the elections of three shards can leave no gap within a deadline. A cure needs a start without an election. And contenders that need different shards, or a long queue of them, are still abandoned for each other.

## Test

`rolling::contending_clients_outlast_quick_restarts_on_slow_disks` and `a_shard_that_fails_just_after_a_handover_holds_up_nobody_who_does_not_need_it` in the simulator, with the mutants `HandoverCostsWaitersTheirPlaces` and `HandoverHoldsUpBystanders`.
`contending_clients_outlast_elections_that_leave_no_gap` is expected to fail.

The cluster tests that forbid any refusal thus assert the machine's speed too: before either fix, the upgrade's failed 7 of 24 runs at a load average of about 100. Their load and assertions are unchanged, and CI runs them alone.

## Cost

If a shard fails within that second, such a queue is given up only once the shard counts as failed, after about 0.35 s. A third shard that has voted on one of its members holds that one's keys for as long.

## Attempts that failed

These are the refusals with saves of 80 ms, over five schedules of 15 s. There were 52 before, and are none now.

| Attempt | Refusals |
| --- | --- |
| Spare only what is in the way | 7 |
| Spare only what waits or arrives behind a transaction in doubt | 36 |
| Both, but only at leaders that were told of the handover, which the heir is not | 4 |

Sparing such a queue at all times left 15 of the 20 refusals in the first table. It was not kept, because every failure would then have the cost above.
