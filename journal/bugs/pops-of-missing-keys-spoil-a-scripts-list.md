# A script's `KEYS` was refused for writes that create no key

Status: fixed. Found by a model testing clients. In 0.2.0 a script cannot call `KEYS`.

## How it showed

Four clients polled empty queues of several shards with pipelined `LPOP`s, or deleted missing keys. About half of the scripts whose pattern matched those names were refused.

## Cause

A transaction that has been voted on may have taken effect. The leader took each of its writes to create its key.

## Fix

Deletes, pops, other removals, changes of a deadline and messages no longer count. A write with a condition still does, as does one on a consumer group.

## Cost

None.

## Test

`a_write_that_cannot_create_its_key_spoils_no_list` in the simulator, with the mutant `PopSpoilsList`.
