# A script that reads a lifetime can miss its time until it is refused

Status: open for delays that keep varying by over 200 ms, and fixed for others.

## How it showed

A script reads a `TTL` or `PTTL`, and spans shards or is too slow for a leader to run. If the time from its start to its locks keeps varying by more than about 20 ms, it is refused though nobody else uses its keys.
The refusal says that its keys keep changing. Nothing is applied, and it can be sent again. On a machine with three times as much work as cores, a script that loops ten million times was refused in 5 tries of 24, and one that loops a million times in none.

## Cause

Such a script commits only at [the time that its node has guessed](script-sees-the-ttl-of-its-run.md), and a leader waits 50 ms for that at most. Before, it committed with a wrong `PTTL`, which was worse.

## Fix

The node guesses from its last attempt, so it was too late after a quick one, and too early for its leader after a slow one. The leader now waits up to 250 ms, or 50 ms if another request is already behind the script.
So a guess fails only if its attempt is slower than the last, and nine such in a row are very unlikely. Delays that keep varying by over 200 ms can still get a script refused, as any overload can.

## Test

`a_script_commits_however_its_delay_varies` in `testing/sim/tests/sim/forecasts.rs`, with 103 sequences of delays. The mutant is `ScriptWaitsOnlyBriefly`. `also_if_it_varies_by_more_than_a_leader_waits` is expected to fail. A longer wait would cure that, but no transaction may hold its keys for longer.

## Cost

After a slow attempt, a script can hold its keys for 250 ms in place of 50.

## Attempts that failed

The node also guessed from its slowest attempt. A script with `TTL`s of two distant shards was then refused, and that rule's mutant showed that it was not needed.
