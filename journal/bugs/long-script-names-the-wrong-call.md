# A script of over 16,381 calls named the wrong call

Status: fixed. Found by a model testing limits. 0.2.0 does not have it.

## How it showed

A false `REQUIRE` in call 17,000 was reported as call 16,381. Of two such calls that failed on different shards, the reply could have the later one's error. And a script that was too large was told a block's limit.

## Cause

A step's position has 14 bits for its call, which was enough until [scripts could be longer than blocks](bullmq-batch-passes-the-limit-on-operations.md).

## Fix

A run with more calls gives all its steps wider positions, and marks them so. Other runs keep theirs, so every saved answer reads as before. The error names the script's own limit.

Calls past the 65,533rd still share a number. Only calls that use no key, such as `PING`, can take a script that far.

## Test

`a_long_script_names_the_first_call_that_is_at_fault` in `crates/commands/tests/session/scripts.rs`.
