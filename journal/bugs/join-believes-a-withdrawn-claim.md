# `skein node --join` believed a replica that had missed a withdrawal

Status: fixed. Suspected by a model reading the code, and staged with a replica's recorded answer.

## How it showed

A node with the id of a withdrawn successor got a config that had it in place, and started. That shuts the old server out.

## Cause

Only a spare's node had its claim confirmed by the leader.

## Fix

Every node that finds itself only in a claim does. It asks the members that the answer names.

## Test

`healing::spares::a_replica_that_has_missed_a_withdrawal_lets_nobody_join`.

## Cost

Such a join fails while the shard has no leader.
