# `skein restart` got requests refused when cores were short

Status: fixed, unless the cluster refuses without a restart too. A model [measuring upgrades](../levels.md) found it.

## How it showed

With 16 × 3 nodes on two cores of a busy machine, and 1,000 bookings a second for 15 s, in one run each:

| Restart | It took, s | Bookings given up | p99, ms |
| --- | --- | --- | --- |
| None | | 0 | 1,028 |
| All shards at once | 11.3 | 401 | No answer |
| Two at a time | 19.0 | 0 | 555 |

## Cause

The command restarted a node of up to 64 shards at once, wherever they ran. Each start takes a core, and its fence makes its shard elect a leader. So all shards had their elections just when the machine had the least time for them.

The guess that a stopping leader leaves before its heir serves was wrong again: on a starved core, six heirs were elected within 37 ms of the signal.

## Fix

By default it restarts one node at a time for every four cores of a machine. Servers with one node each go as fast as before.

## Test

`rolling::restarts::nodes_that_share_few_cores_restart_one_at_a_time`. `nodes_that_share_few_cores_restart_and_nobody_is_refused` forbids every refusal, and runs alone: with three copies on one core of a busy machine, one run of twelve had one.

The test with the fault check's contended load keeps its excuse for a busy machine, because its control fails too. On one core beside three busy loops, patient clients got 7 refusals in 40 s without a restart, and 26 with 36 restarts of nodes.
All said that a shard was overloaded or a key held, or that a script's keys kept changing.

## Cost

Nodes that share machines take longer to restart. `--shards-at-once` overrides that.
