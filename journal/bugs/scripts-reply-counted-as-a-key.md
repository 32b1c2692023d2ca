# A script of exactly 10,000 keys was rejected

Status: fixed. Found by a model testing limits.

## How it showed

The error said that a script may have 10,000 keys, but only 9,999 passed.

## Cause

The step that carries the script's reply was counted as a key.

## Fix

Only steps that use their keys count. From level 5 on, [operations are counted instead](../large-scripts.md).

## Test

`the_limits_on_a_scripts_keys_and_operations_are_exact` in `crates/commands/tests/session/backlogs.rs`.
