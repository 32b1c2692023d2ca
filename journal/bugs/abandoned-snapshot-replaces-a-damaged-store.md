# An abandoned folder's snapshot replaced a damaged store

Status: fixed while a peer of the other history answers.

## How it showed

[A review](abandoned-folder-repairs-tables.md#review) had suspected it, and a model staged it on real processes. One replica was on a folder from before the fork, with damaged tables. One was on an abandoned folder, and could not reach the third.
After ten seconds the first took the abandoned store. Two of three folders then had the history that nobody wanted.

## Cause

A transfer compares only its two ends, and a replica that lags behind a fork agrees with both branches.

## Fix

Before it replaces its store, a replica puts the snapshot's last block to each other peer, by the handshake that every transfer has. If one contradicts it, the store stays, and the log names the two peers. No message is new.

A peer that is silent cannot object. At the default tolerance of three replicas, no store is replaced while one is.

## Test

`histories::an_abandoned_folder_does_not_replace_the_damaged_store_of_a_replica_that_lags`, on real processes.

## Cost

One short connection to each other peer for each replacement, which that peer logs as a broken transfer. A disputed snapshot has been copied in vain.

## Attempts that failed

The first staging showed nothing, because both branches were equally long. The replica then began to copy a log, noticed the fork, and so refused transfers nearly all the time.
