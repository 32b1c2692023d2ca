# A script got a permanent error for a lifetime that was not at fault

Status: fixed before any release. The simulator found it, with seed 94063567 at 1ccbbf34.

## How it showed

The simulator reported a decided transaction that one shard never applied. That alarm was false, and hid the bug: under faults, a script with `PX 15000` was told to "give whole seconds". Its token saved the error, so no resend could succeed.
`REFUSED` was due. Nothing was applied.

## Cause

After six outdated attempts, the delegate blamed any lifetime of a key whose `TTL` the script read. Here it had read that before it gave the lifetime, another shard had outdated the attempts, and the lifetime had whole seconds.

The delegate then sends a transaction of one shard, which only saves the error. The checker still expected that attempt at all the request's shards.

## Fix

An attempt counts against a lifetime only if that explains it: the `TTL` is read afterwards, on the shard that outdated the attempt, and whole seconds would last longer.

The delegate also tells the simulator when a request turns into its error. The checker then demands that attempt at the one shard, and forbids the others to hear of it. The reference model still rejects this error wherever a seed meets it.

## Test

`testing/sim/tests/sim/outdated_scripts.rs` has a test and a mutant for each of the three conditions. `a_script_that_does_so_gets_an_error` checks that the shards settle after the true error.

## Cost

On links so slow that no attempt takes under half a second, such a script is refused each time, where it got the error.
