# A shard that had been forced to start could not be removed

Status: fixed from level 3. Found by a model testing recovery. 0.2.0 has it too.

## How it showed

Clients of a shard's nodes wrote across shards. It lost its disks, and was forced to start. `skein remove-shard` later drained it, and then failed with "not all of them have agreed in time".

## Cause

The others waited for it to confirm the end of transactions that it had lost. It confirms an unknown one only if a horizon covers that, and it asked only for the horizons of those that it remembered.

## Fix

A leader that is asked about a transaction of which it knows nothing asks its delegate for a horizon.

## Test

`histories::ids::transactions_that_a_forced_shard_has_lost_…` catches `LostTransactionsStayUnconfirmed`.

## Cost

Up to three more lookups for each transaction that another shard asks about.

## Attempts that failed

None was built. Confirming every unknown transaction would let a deposed leader confirm one that its successor has open.
