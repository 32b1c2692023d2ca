# A pipelined blocking command is refused before its timeout

Status: fixed, by [letting no blocking command share a transaction](../progress-not-age.md#deleting-the-code-that-raced-the-2-s). A model testing clients found it.

## How it showed

In long pipelines, `BLPOP` and `XREADGROUP` with timeouts of 3 s got `REFUSED` when another shard paused for less than that. They had taken nothing. Alone, each would have waited through the pause.

## Cause

A pipeline that has fallen behind [lets its blocking commands share a transaction](blocking-pops-split-a-pipeline.md). If one of its shards fails just after the vote, the healthy ones [withdraw](pipelined-neighbour-locks-a-healthy-key.md) to free their keys.

## Attempts that failed

None was built. Each of these breaks a stronger promise.

- **Run the withdrawn command again.** The later commands of the failed shard have taken effect by then. After `BLPOP b`, `SET a 1`, another client could see the new `a` and then the element still in `b`.
- **Never withdraw a blocking command.** Its queue on a healthy shard would be locked for as long as the other shard is down.
- **Share only among commands of one shard.** Pops that alternate between shards would take two rounds each, and a healthy cluster would refuse the writes behind them.

## Test

`neighbours::a_pipelined_pop_outlasts_a_pause_of_another_shard` in the simulator.
