# Elections in a row get contending requests refused

Status: open. A model found it while tracing [a failure in CI](ended-doubt-refuses-a-free-key.md).

## How it showed

Three clients wrote and read the same keys on three shards, for 90 s, at a load average of about 200 on 32 cores. That other bug was fixed by then, and none of the refusals that were looked at came before 0.7 s.

| Restarts of nodes | Requests | Refused |
| --- | --- | --- |
| 0 | 3,474 | 0 |
| 126, with every message logged | 1,732 | 16 |
| 117, likewise | 1,773 | 13 |

## Cause

Nodes without data restart in 300 ms, and each restart costs its shard one or two elections. The shards are not in step, so a request of three shards met four or five elections before its deadline. On that machine each took 50 to 80 ms.
In each, a leader abandons what is in the way of others or behind a transaction in doubt, as it must to keep a failed shard from holding up a healthy one. The retry has no precedence over newer requests.

## Fix

None was built. Pacing the restarts would only make it rarer. A cure needs a start without an election, or precedence for old requests.

## Test

`rolling::contending_clients_outlast_quick_restarts_on_slow_disks` in the simulator is expected to fail. Its twin with quick disks passes.

The cluster tests that forbid any refusal thus assert the machine's speed too: before that other fix, the upgrade's failed 7 of 24 runs at a load average of about 100. Their load and assertions are unchanged, and CI runs them alone.
