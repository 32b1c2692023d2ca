# A node that joined during a replacement took the claimed successor to be in place

Status: fixed. Suspected by a model reading the code, and reproduced by another.

## How it showed

While a shard had an open claim, any `skein node --join` that asked one of its nodes got a config with the successor in place. A node announces the successors in its config, which ends the old server, although that successor may never be promoted.

## Cause

A spare finds itself that way, and the question does not say who asks.

## Fix

The answer has a second config, without the claim. A node takes that if it is in it. A node of 0.2.0 neither sends nor reads it.

## Test

`learners::only_the_claimed_successor_itself_joins_with_a_config_that_has_it_in_place`.

## Cost

The answer is twice as long.

## Attempts that failed

None.
