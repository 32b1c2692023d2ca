# A script that reads a lifetime can miss its time until it is refused

Status: open.

## How it showed

A script reads a `TTL` or `PTTL`, and spans shards or is too slow for a leader to run. If the time from its start to its locks keeps varying by more than about 20 ms, it is refused though nobody else uses its keys.
The refusal says that its keys keep changing. Nothing is applied, and it can be sent again. On a machine with three times as much work as cores, a script that loops ten million times was refused in 5 tries of 24, and one that loops a million times in none.

## Cause

Such a script commits only at [the time that its node has guessed](script-sees-the-ttl-of-its-run.md), and a leader waits 50 ms for that at most. Before, it committed with a wrong `PTTL`, which was worse.

## Fix

None. It now gets [at least nine guesses instead of three](script-never-finds-its-time.md). A script can avoid the guess with `PEXPIRETIME`, or if it is quick and of one shard.

## Test

`testing/sim/tests/sim/forecasts.rs`: `a_script_commits_however_its_delay_varies`, which is expected to fail.

## Cost

None.

## Attempts that failed

A longer wait was not built. It would only move the limit, and others would wait as long for the script's keys.
