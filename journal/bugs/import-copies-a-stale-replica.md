# An import copied a Redis replica that had lost its master

Status: fixed. Found by a model testing imports.

## How it showed

The replica answered `SYNC` with `NOMASTERLINK`. The import scanned it instead and reported success, with an old value and a missing key.

## Cause

Every error of `SYNC` was taken to mean that it is forbidden, and nothing asked whether the source is a replica.

## Fix

The import follows the replica's links to the top master, asks for its replication id and offset, and waits until the replica has both. It refuses if a link is down or a master cannot be asked. That covers `--scan` too.

## Test

`a_replica_is_copied_only_once_it_has_all_that_its_master_has` and `a_replica_that_is_working_off_a_backlog_is_not_copied` in the cluster tests.

## Cost

The master must be reachable, with the replica's login.

## Attempts that failed

The first fix only waited until the replica's offset advanced. A model testing it imported 299 of 1,501 keys from a replica behind a slow link.
