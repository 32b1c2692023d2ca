# A crowd of scripts that count subscribers is refused until the upgrade is finalized

Status: fixed. Found by a model testing the fixes to sessions. 0.2.0 does not have it.

## How it showed

500 clients ran one script that returns its `PUBLISH`, and 86% of the calls were refused.

## Cause

A leader can [give the right count](contended-script-counts-no-subscribers.md) only if it comes with the script, which needs level 3. Below that, such scripts [wait in line](long-line-of-scripts-is-refused.md).

## Fix

The counts now travel in the key of the script's step, which 0.2.0 ignores. So a node sends them at any level, if it has no subscribers or if all its peers have the new program.
A crowd can still be refused while a node with subscribers has peers of 0.2.0, since those would count 0.

## Test

`a_leader_counts_for_many_channels_and_for_those_that_depend_on_the_data` in `crates/commands/tests/session/channels.rs`.
