# An import copied a Redis replica that had lost its master

Status: fixed. Found by a model testing imports.

## How it showed

The replica answered `SYNC` with `NOMASTERLINK`. The import scanned it instead and reported success, with an old value and a missing key.

## Cause

Every error of `SYNC` was taken to mean that it is forbidden, and nothing asked whether the source is a replica.

## Fix

A replica is read only after its replication offset has advanced, which the pings of its master do. That covers `--scan`, a master that has fallen silent, and a replica of a replica that has lost its own master.

## Test

`a_replica_is_copied_only_while_it_hears_from_its_master` in the cluster tests.

## Cost

An import from an idle replica waits for a ping, up to 10 s by Redis's default. A replica that is still working through a backlog passes.

## Attempts that failed

None was built. `master_link_status` alone would pass the last two cases.
